# The rules by which crest reads reports. docs/rules.md explains each key.
#
# Case and accents do not matter. Plurals, -ed, -ing and Spanish feminine forms
# are understood, so list the base form. The lists run English, Spanish, French,
# Haitian Creole.

settings:
  # Reports sampled from an event as heavy as the last one ranked. 0 takes all.
  evidence_per_event: 48
  # How far from a compact event its pinned reports usually fall, in metres.
  scene_m: 150
  # A pin this near its cloudlet is taken as the sender's place, not the event's.
  site_m: 100

# At most 63 kinds. Events remember a kind by its position, so add new ones at the end.
#   name      the kind in rankings; as a tag it always means the kind
#   label     the kind in titles
#   weight    multiplies the score; 1 if absent
#   related   kinds that people report at the same scene; holds both ways
#   words     mean the kind
#   things    mean it beside a word of damage: "bridge is down"
#   supplies  mean it beside a word of lack: "no water"
#   hints     mean it only when the report says nothing clearer
kinds:
  - name: bridge
    label: Bridge down
    related: [road]
    words: [bridge out]
    things: [bridge, overpass, viaduct, causeway, footbridge, drawbridge, flyover, span, trestle, bridge deck,
      puente, viaducto, paso elevado, pont]
    hints: [bridge, overpass, viaduct, footbridge, drawbridge, puente, viaducto, pont]

  - name: road
    label: Road blocked
    related: [debris, tree, landslide, sinkhole, crash]
    words: [impassable, unpassable, impassible, roadblock, road block, road closure, road out, washout, detour, no way through,
      can't get through, cannot get through, can't pass, cannot pass, can't cross, cannot cross, not passable, no through traffic,
      intransitable, no hay paso, sin paso, no se puede pasar, no se puede cruzar, paso cerrado, desvío, impraticable]
    things: [road, street, st, rd, ave, avenue, highway, hwy, freeway, interstate, route, boulevard, blvd, lane, roadway, parkway,
      intersection, underpass, tunnel, ramp, pavement, asphalt, culvert,
      calle, carretera, camino, avenida, autopista, ruta, vía, calzada, rue, wout, lari]
    hints: [blocked, blocking, blockage, closure, traffic, gridlock, turn around, bloqueado, bloqueo, tráfico, tránsito, bloke]

  - name: flood
    label: Flooding
    related: [levee]
    words: [flood, flooded, flooding, floodwater, flashflood, inundated, inundation, submerged, underwater, under water,
      swamped, deluge, waterlogged, storm surge, high water, deep water, standing water, rushing water, rising water,
      water rising, water is rising, water still rising, water keeps rising, water level, water up to, water is up to,
      water over, water coming, water is coming, water pouring, water everywhere, water inside, water in the house,
      water in the street, feet of water, foot of water, ft of water, inches of water, full of water, knee deep, waist deep, chest deep,
      neck deep, river rising, river is rising, river overflow, burst its banks, over its banks, tsunami,
      inundación, inundado, inundando, inunda, inundó, anegado, anegamiento, sumergido, crecida, riada, marejada,
      desbordamiento, desbordado, desbordó, bajo agua, bajo el agua, agua sube, sube el agua, agua subiendo,
      agua está subiendo, agua sigue subiendo, agua hasta, agua llega, nivel del agua, lleno de agua, metro de agua, entra el agua,
      inondation, inondé, inondée, crue, inondasyon, inonde]
    hints: [water, surge, overflow, wading, agua, creciente]

  - name: fire
    label: Fire
    words: [fire, wildfire, bushfire, brushfire, housefire, blaze, blazing, ablaze, flame, aflame, burning, burned down, burnt down,
      inferno, fireball, arson, smoldering, smouldering,
      incendio, incendiado, incendiando, incendió, fuego, en llamas, llamarada, ardiendo, arde, quemando, se quema, quemazón,
      incendie, feu, flamme, dife]
    hints: [smoke, smoking, burned, burnt, ember, firefighter, engulfed, humo, humareda, llamas, quemado, bombero, fumée, lafimen]

  - name: gas
    label: Gas leak
    words: [gas leak, gas is leaking, leaking gas, gas smell, smell gas, smell of gas, smell like gas, gas odor, gas odour,
      odor of gas, gas hissing, hissing gas, natural gas, rotten egg, propane, methane, butane,
      fuga de gas, escape de gas, olor a gas, huele a gas, propano, fuite de gaz, odeur de gaz]
    things: [gas line, gas main, gas pipe, gas meter, gas pipeline, tubería de gas, línea de gas, gasoducto]
    hints: [gas, hissing, sulfur, gaz]

  - name: power
    label: Power out
    words: [blackout, black out, power outage, power out, power off, power is off, power cut, power failure, power went out,
      lights out, lights went out, live wire, downed line, downed wire, arcing, transformer, powerline, power line,
      apagón, se fue la luz, corte de luz, corte de energía, corte eléctrico, transformador,
      panne de courant, coupure de courant, blakawout]
    things: [power, electricity, grid, substation, wire, line, pole, power pole, utility pole, cable, light, generator,
      luz, electricidad, poste, subestación, tendido]
    supplies: [power, electricity, electric, light, generator, luz, electricidad, corriente, energía, generador,
      électricité, courant, kouran, limyè, elektrisite]
    hints: [outage, power, electricity, electrical, substation, sparking, spark, in the dark, electricidad, eléctrico, chispa, a oscuras,
      électricité, kouran]

  - name: building
    label: Building damage
    related: [rescue]
    words: [rubble, pancaked, structural damage, wind damage, unstable structure, roof off, roofless, sin techo, daño estructural, décombres, dekonm]
    things: [building, house, home, roof, wall, ceiling, structure, apartment, school, church, hospital, hotel, motel, warehouse,
      store, tower, garage, balcony, facade, chimney, trailer, condo, factory, library, mall, gym,
      university, clinic, market, prison, stadium, shop, porch,
      edificio, casa, vivienda, techo, tejado, pared, muro, estructura, escuela, iglesia, bodega,
      bâtiment, maison, immeuble, toit, mur, école, église, kay, lekòl, legliz]
    hints: [collapse, collapsed, caved in, cave in, structural, derrumbe, derrumbó, derrumbado, colapso, desplome, escombros,
      effondrement, effondré, kraze]

  - name: rescue
    label: People trapped
    words: [trapped, stranded, marooned, rescue, pinned, buried alive, stuck inside, stuck in the attic, people stuck, family stuck,
      under the rubble, under rubble, stuck on the roof, stuck on roof, people on roof, people on the roof, family on roof, on the rooftop,
      can't get out, cannot get out, drowning, swept away, airlift,
      atrapado, varado, rescate, rescatar, rescaten, sepultado, soterrado, bajo los escombros, no pueden salir, no podemos salir, ahogando,
      coincé, piégé, sauvetage, sous les décombres, anba dekonm, kwense]
    supplies: [rescue, boat, helicopter, rescate, bote, lancha]
    hints: [stuck, attic, rooftop, on the roof, on roof, buried, survivor, azotea, en el techo, aislado]

  - name: medical
    label: Medical emergency
    words: [medical, injured, injury, wounded, wound, bleeding, unconscious, not breathing, can't breathe, heart attack, cardiac,
      chest pain, seizure, overdose, fracture, broken leg, broken arm, in labor, giving birth, ambulance, paramedic, medic, first aid, cpr,
      insulin, dialysis, medicine, medication, triage, casualty,
      people hurt, badly hurt, is hurt, are hurt,
      herido, lesionado, sangrando, inconsciente, no respira, infarto, ambulancia, paramédico, médico, medicina, medicamento,
      insulina, diálisis, primeros auxilios,
      blessé, médicament, médicale, médecin, blese, medikaman]
    supplies: [doctor, nurse, oxygen, medical, medic, medicine, medication, meds, insulin, dialysis, ambulance, paramedic, first aid,
      antibiotic, treatment, surgeon, blood, hospital, health care, médico, medicina, medicamento, insulina, ambulancia, oxígeno, enfermera,
      médecin, médicament, soins, doktè, medikaman, swen]
    hints: [hurt, sick, ill, doctor, nurse, patient, diabetic, pregnant, stroke, oxygen, health, ems, enfermo, embarazada, salud,
      malade, santé, malad]

  - name: water
    label: Water needed
    related: [food]
    words: [drinking water, potable water, clean water, bottled water, fresh water, tap water, boil water, water shortage, water outage,
      water supply, water distribution, contaminated water, water contaminated, dirty water, water main, burst pipe, thirsty, thirst,
      nothing to drink, water to drink, taps dry, taps are dry, dry taps, dehydrated, dehydration, food and water, water and food,
      agua potable, agua limpia, agua embotellada, agua contaminada, agua para beber, agua para tomar, corte de agua, sed,
      eau potable, soif, swaf]
    things: [water pipe, water line, water tower, water plant, water pump, water system, water service, acueducto, tubería de agua]
    supplies: [water, drinking water, potable water, clean water, bottled water, fresh water, running water, tap water, water supply, water to drink,
      food and water, water and food, agua para beber, agua para tomar, agua, agua potable, agua limpia, eau, eau potable, dlo]
    hints: [water, agua, eau, dlo]

  - name: food
    label: Food needed
    words: [food, hungry, hunger, starving, starvation, famine, malnutrition, nothing to eat, something to eat, haven't eaten,
      food and water, water and food, baby formula,
      comida, alimento, hambre, víveres, nada que comer, sin comer, nourriture, faim, famine, manje, grangou]
    supplies: [food, meal, rice, milk, bread, formula, baby formula, groceries, ration, food and water, water and food,
      comida, alimento, víveres, leche, despensa, nourriture, manje]
    hints: [eat, meal, groceries, ration, rice, comer, despensa, manger]

  - name: shelter
    label: Shelter needed
    words: [homeless, displaced, tent, tarp, tarpaulin, shelter full, shelter is full, overcrowded, at capacity, over capacity,
      nowhere to go, nowhere to sleep, nowhere to stay, place to stay, place to sleep, sleeping outside, sleeping in the street,
      sin hogar, sin casa, damnificado, desplazado, carpa, refugio lleno, albergue lleno, sans abri, tente, bâche, tant, prela]
    supplies: [shelter, tent, tarp, cot, bed, blanket, housing, place to stay, place to sleep,
      refugio, albergue, carpa, catre, cama, cobija, manta,
      abri, tente, tant, prela]
    hints: [shelter, cot, blanket, refugio, albergue, abri]

  - name: landslide
    label: Landslide
    words: [landslide, mudslide, rockslide, rockfall, mudflow, landslip, land slide, mud slide, rock slide, debris flow, avalanche,
      deslave, deslizamiento, alud, avalancha, derrumbe de tierra, glissement de terrain, éboulement]
    things: [hillside, slope, cliff, bluff, ladera, cerro, talud]
    hints: [mud, slide, boulder, erosion, lodo]

  - name: levee
    label: Levee or dam failure
    words: [levee breach, dam breach, dam burst, dam break, levee break, overtopping, overtopped, sand boil]
    things: [levee, dam, dike, dyke, floodwall, flood wall, seawall, sea wall, floodgate, flood gate, spillway, embankment, berm,
      dique, presa, represa, compuerta, bordo, muro de contención, digue, barrage]
    hints: [levee, dam, dike, dyke, floodwall, flood wall, seawall, spillway, breach, sandbag, dique, represa, digue]

  - name: chemical
    label: Chemical spill
    words: [chemical, hazmat, toxic, chlorine, ammonia, benzene, oil spill, fuel spill, diesel spill, oil slick, oil sheen, oil leak,
      hazardous material, radiation, acid spill,
      químico, tóxico, cloro, amoníaco, derrame, chimique, toxique]
    hints: [spill, fumes, sheen, acid, plume, contamination, eyes burning, burning eyes, vapores]

  - name: security
    label: Looting or violence
    words: [looting, looter, looted, loot, robbery, robbed, robbing, burglary, theft, thief, thieves, stealing, break in, breaking into, broke into,
      gunfire, gunshot, gunman, gunmen, shots fired, shooting, armed men, riot, violence, assault, rape, vandalism,
      saqueo, saqueando, saqueador, saquearon, robo, robando, ladrón, asalto, tiroteo, balacera, disparo, disturbio, violencia,
      pillage, voleur, insécurité, vòlè, piyaj]
    supplies: [security, police, seguridad, policía, sécurité, sekirite]
    hints: [security, gun, armed, fight, gang, stolen, crime, seguridad]

  - name: missing
    label: Person missing
    words: [missing person, missing people, missing child, missing children, missing boy, missing girl, missing man, missing woman,
      person missing, people missing, child missing, went missing, gone missing, still missing, unaccounted, last seen, lost child,
      has anyone seen, have you seen, haven't heard from,
      desaparecido, desapareció, extraviado, niño perdido, se busca, disparu, disparèt]
    hints: [missing, disappeared, whereabouts, can't find, perdido, buscamos]

  - name: tree
    label: Tree down
    related: [building]
    words: [uprooted, fallen tree, tree on, tree across, tree blocking, árbol sobre]
    things: [tree, branch, limb, trunk, árbol, rama, arbre, pyebwa]
    hints: [tree, árbol]

  - name: sewage
    label: Sewage overflow
    words: [sewage, sewer, wastewater, septic, sewage overflow, sewer overflow, sanitation, latrine, feces,
      aguas negras, aguas residuales, aguas servidas, alcantarillado, cloaca, égout]
    things: [manhole, drain, alcantarilla, drenaje]
    supplies: [toilet, latrine, sanitation, baño, letrina, twalèt]
    hints: [manhole, stench, alcantarilla, drenaje]

  - name: communications
    label: Communications down
    words: [cell tower, cell service, cell signal, phone service, no service, no bars, can't call, telecom, comms,
      incomunicado, sin servicio]
    things: [phone, phone line, cell, network, internet, wifi, antenna, communication, landline, teléfono, antena, comunicación, réseau]
    supplies: [signal, cell service, cell signal, phone service, reception, coverage, internet, wifi, network, communication, comms,
      señal, cobertura, comunicación, réseau, rezo, siyal]

  - name: fuel
    label: Fuel needed
    words: [fuel, gasoline, petrol, diesel, out of gas, gas shortage, pumps dry, pumps are dry, combustible, gasolina, carburant, gazolin]
    supplies: [fuel, gasoline, petrol, diesel, gas, combustible, gasolina, carburant, essence, gazolin, gaz]

  - name: sinkhole
    label: Sinkhole
    words: [sinkhole, sink hole, subsidence, ground opened, ground gave way, ground collapsed, socavón, hundimiento, sumidero]
    hints: [crater, huge hole, big hole, giant hole, hoyo, hueco]

  - name: boat
    label: Boat in trouble
    words: [capsized, capsize, adrift, aground, shipwreck, overboard, taking on water, naufragio, a la deriva, encallado, zozobró, naufrage]
    things: [boat, barge, ship, vessel, ferry, trawler, barco, bote, lancha, barcaza, embarcación, bateau, bato]
    hints: [barge, vessel, trawler, mayday, barcaza, embarcación]

  - name: crash
    label: Vehicle crash
    words: [crash, collision, collided, pileup, pile up, rollover, jackknifed, derailed, derailment, car accident, traffic accident, car wreck,
      choque, chocó, chocaron, colisión, volcadura, descarrilamiento]
    hints: [accident, wreck, overturned, accidente, volcado, aksidan]

  - name: explosion
    label: Explosion
    related: [fire]
    words: [explosion, blast, detonation, bomb, estallido, eksplozyon]
    hints: [exploded, blew up, explotó, estalló]

  - name: debris
    label: Debris
    hints: [debris, wreckage, débris]

  - name: tornado
    label: Tornado
    related: [building]
    words: [tornado, twister, waterspout, funnel cloud, tromba, tornade]

  - name: disease
    label: Disease outbreak
    related: [medical]
    words: [outbreak, epidemic, cholera, dengue, malaria, typhoid, measles, diarrhea, diarrhoea, dysentery, disease, food poisoning,
      brote, epidemia, cólera, diarrea, épidémie, kolera]
    hints: [fever, vomiting, infection, fiebre, vómito, fièvre, lafyèv]

  - name: death
    label: Deaths
    words: [dead body, dead bodies, corpse, cadaver, human remains, cadavre, kadav]
    hints: [dead, death, killed, fatality, bodies, drowned, muerto, fallecido, mort, mouri]

  - name: evacuation
    label: Evacuation
    hints: [evacuation, evacuate, evacuación, evacuar, evacuado, evacuando, desalojo]

  - name: animal
    label: Animals
    words: [dead animal, loose animal, animal muerto]
    hints: [animal, livestock, cattle, alligator, gator, snake, pet, ganado, caimán, mascota]

  - name: earthquake
    label: Earthquake
    hints: [earthquake, quake, aftershock, tremor, terremoto, sismo, temblor, réplica, séisme, tremblement de terre, tranblemanntè]

# Beside one of a kind's things, these say that it is broken.
damage: [down, downed, collapse, collapsed, gone, fell, fall, fallen, broke, broken, break, destroyed, damage, damaged, closed, closure,
  blocked, blocking, cut, cut off, shut, is out, are out, went out, knocked out, took out, taken out, wiped out, washed out, washed away,
  gave way, giving way, gave out, caved, cave in, crumble, crack, buckled, snapped, failed, failure, fail, burst, breach, ruptured, rupture,
  leak, toppled, peeled, dropped, torn, tore, ripped, blown, blew, flattened, leveled, crushed, smashed, wrecked, ruined, unsafe, unstable, sagging, leaning,
  sank, sunk, sinking, offline, not working, is dead, are dead, in half, split, compromised, barricaded, obstructed,
  caído, cayó, cayeron, cae, cayendo, colapsó, colapsado, colapso, derrumbó, derrumbado, derrumbe, derrumbaron, desplomó, desplomado,
  destruido, destruyó, destrozado, dañado, daño, roto, rompió, rotura, ruptura, cerrado, cierre, cerraron, bloqueado, cortado, obstruido,
  agrietado, grieta, cedió, reventó, reventado, hundió, hundido, hundiendo, voló, arrancado, arrancó, se llevó, derribado, partido, vino abajo, no funciona,
  effondré, effondrée, effondrement, écroulé, détruit, détruite, endommagé, cassé, coupé, bloqué, bloquée, fermé, tombé, fissuré,
  kraze, tonbe, bloke, koupe, fann]

# Beside one of a kind's supplies, these say that it is wanted.
lack: ["no", need, needed, without, out of, lack, shortage, short of, low on, running low, run out, ran out, running out, lost, loss of, want,
  send, bring, request, require, asking for, looking for, waiting for, don't have, do not have, doesn't have, haven't, not have, not enough,
  not received, any, scarce, give us,
  sin, no hay, no tenemos, no tienen, no tengo, no queda, ni, falta, faltan, necesita, necesitamos, necesito, necesitan, urge, escasez,
  acaba, acabó, acabando, manden, envíen, besoin, pas de, sans, manque, pénurie, bezwen, pa gen, pa genyen, pa jwenn, manke]

# These cancel the kind word that follows: "no injuries".
negations: ["no", not, nobody, no one, isn't, aren't, wasn't, without, sin, no hay, nadie, ningún, pas de, pa gen]

# Phrases whose words mean no kind.
neutral: [gas station, fire station, fire department, fire dept, fire truck, fire hydrant, fire house, fire escape, fire ant,
  medical center, medical centre, food bank, food court, flood insurance, flood zone, water park, dead end,
  calm down, slow down, sit down, hunker down, break in the, shelter in place, centro médico, estación de bomberos]

# These make what follows a location: the bridge in "fire near the bridge" is not the event.
near: [at, "on", in, near, nr, nearby, by, beside, behind, outside, around, along, across, past, under, over, opposite, toward, towards, onto, into,
  from, off, down, next to, close to, in front of, corner of,
  en, cerca, junto, frente, enfrente, detrás, sobre, bajo, por, hacia, desde, al lado, près, dans, sur, devant, nan, bò, devan, sou]

# A number before one of these is a count, not part of a name.
counted: [people, person, family, kid, child, children, adult, senior, resident, neighbor, neighbour, man, men, woman, women, victim, house,
  home, car, vehicle, truck, dead, injured, hurt, missing, feet, foot, ft, inch, meter, metre, mile, km, block, minute, min, hour, hr, day,
  week, year, am, pm, percent, more, of, times,
  persona, familia, niño, herido, muerto, casa, carro, metro, cuadra, minuto, hora, día, personne, moun]

# Sorts of place. Names are compared after each word is replaced by its name
# here, so "puente Pelícano" is "Pelican Bridge". extent_m is how far such a place
# reaches from its point in the gazetteer; leave it out for a compact one.
facilities:
  - {name: bridge, words: [puente, pont, br, brg, drawbridge, footbridge]}
  - {name: overpass, words: [viaduct, viaducto, flyover]}
  - {name: underpass}
  - {name: tunnel, words: [túnel]}
  - {name: crossing, words: [cruce, junction, intersection, xing]}
  - {name: circle, words: [roundabout, glorieta, rotonda]}
  - {name: exit, words: [salida]}
  - {name: causeway, words: [calzada], extent_m: 400}
  - {name: street, words: [st, calle, rue, ri], extent_m: 400}
  - {name: avenue, words: [ave, av, avenida, avda], extent_m: 400}
  - {name: road, words: [rd, camino, chemin], extent_m: 650}
  - {name: boulevard, words: [blvd, bulevar], extent_m: 650}
  - {name: lane, words: [ln, alley, callejón, ruelle, impasse], extent_m: 250}
  - {name: drive, words: [dr, paseo], extent_m: 400}
  - {name: court, words: [ct]}
  - {name: trail, words: [sendero], extent_m: 650}
  - {name: parkway, words: [pkwy], extent_m: 1000}
  - {name: route, words: [highway, hwy, rte, freeway, fwy, interstate, expressway, ruta, carretera, autopista, wout], extent_m: 2000}
  - {name: school, words: [elementary, elem, academy, escuela, colegio, primaria, secundaria, école, lycée, lekòl]}
  - {name: university, words: [college, campus, universidad, université], extent_m: 300}
  - {name: hospital, words: [hosp, hôpital, lopital]}
  - {name: clinic, words: [clínica, clinique, klinik]}
  - {name: pharmacy, words: [farmacia, drugstore]}
  - {name: church, words: [chapel, cathedral, iglesia, capilla, catedral, parroquia, église, legliz]}
  - {name: temple, words: [templo, mosque, synagogue]}
  - {name: market, words: [supermarket, grocery, mercado, supermercado, marché, mache]}
  - {name: store, words: [shop, tienda]}
  - {name: mall}
  - {name: hotel, words: [motel, inn]}
  - {name: apartments, words: [apartment, apts, apt, apartamentos, condos]}
  - {name: building, words: [bldg, edificio]}
  - {name: tower, words: [torre]}
  - {name: hall, words: [ayuntamiento]}
  - {name: center, words: [centre, ctr, centro]}
  - {name: library, words: [biblioteca]}
  - {name: stadium, words: [estadio, stade, arena]}
  - {name: gym, words: [gimnasio]}
  - {name: shelter, words: [refugio, albergue]}
  - {name: camp, words: [campamento]}
  - {name: station, words: [estación, gare]}
  - {name: substation, words: [subestación]}
  - {name: terminal}
  - {name: airport, words: [aeropuerto, aéroport], extent_m: 1000}
  - {name: plant, words: [factory, planta, fábrica, usine]}
  - {name: refinery, words: [refinería], extent_m: 400}
  - {name: shipyard, words: [astillero], extent_m: 300}
  - {name: mill, words: [molino]}
  - {name: warehouse, words: [depot, almacén, bodega, depósito]}
  - {name: farm, words: [ranch, granja, rancho, finca], extent_m: 400}
  - {name: cemetery, words: [cementerio, cimetière]}
  - {name: park, words: [parque, parc], extent_m: 250}
  - {name: square, words: [sq, plaza]}
  - {name: pier, words: [dock, wharf, muelle, embarcadero]}
  - {name: marina}
  - {name: landing}
  - {name: ferry}
  - {name: lighthouse, words: [faro]}
  - {name: harbor, words: [harbour], extent_m: 500}
  - {name: levee, words: [dike, dyke, dique, digue], extent_m: 400}
  - {name: seawall, words: [malecón], extent_m: 400}
  - {name: dam, words: [presa, represa]}
  - {name: floodgate, words: [compuerta]}
  - {name: canal, extent_m: 1000}
  - {name: creek, words: [arroyo], extent_m: 1000}
  - {name: bayou, extent_m: 1500}
  - {name: river, words: [río, rivière], extent_m: 2500}
  - {name: lake, words: [lago, laguna, lac], extent_m: 1500}
  - {name: bay, words: [bahía], extent_m: 1500}
  - {name: beach, words: [playa], extent_m: 1000}
  - {name: island, words: [isle, isla], extent_m: 1500}
  - {name: point, words: [pt, punta, pointe], extent_m: 1000}
  - {name: hill, words: [loma, colina], extent_m: 650}
  - {name: heights, words: [hts], extent_m: 650}
  - {name: port, words: [puerto], extent_m: 1500}
  - {name: town, words: [city, village, ciudad, pueblo, villa, ville, cité], extent_m: 2000}
  - {name: district, words: [neighborhood, neighbourhood, barrio, colonia, distrito, quartier], extent_m: 1000}
  - {name: county, words: [parish, condado], extent_m: 15000}
  - {name: ward, extent_m: 1000}
  - {name: zone, words: [zona, sector], extent_m: 1000}
  - {name: site, words: [sitio]}
  - {name: gate}

# Plain words that names are translated by. One that is also a facility, like
# "st", is read as a modifier when it comes before a name.
modifiers:
  - {name: north, words: [norte, nord]}
  - {name: south, words: [sud, sur]}
  - {name: east}
  - {name: west, words: [oeste, ouest]}
  - {name: old, words: [viejo, antiguo, vieux, ol, ole]}
  - {name: new, words: [nuevo, nouveau]}
  - {name: big, words: [grand, grande, gran]}
  - {name: little, words: [lil, pequeño, chico, petit]}
  - {name: long, words: [largo]}
  - {name: high, words: [alto]}
  - {name: main, words: [principal]}
  - {name: red, words: [rojo, rouge]}
  - {name: blue, words: [azul, bleu]}
  - {name: green, words: [verde]}
  - {name: white, words: [blanco]}
  - {name: black, words: [negro]}
  - {name: yellow, words: [amarillo]}
  - {name: saint, words: [st, ste, san, santa, santo, sainte]}
  - {name: mount, words: [mt, monte]}
  - {name: fort, words: [ft]}
  - {name: "1", words: [first, primero, primer]}
  - {name: "2", words: [second, segundo]}
  - {name: "3", words: [third, tercero, tercer]}
  - {name: "4", words: [fourth, cuarto]}
  - {name: "5", words: [fifth, quinto]}
  - {name: "6", words: [sixth, sexto]}
  - {name: "7", words: [seventh, séptimo]}
  - {name: "8", words: [eighth, octavo]}
  - {name: "9", words: [ninth, noveno]}
  - {name: "10", words: [tenth, décimo]}

# These may stand inside a name and add nothing to it: "Puente de la Cruz".
links: [the, of, and, de, del, el, la, los, las, "y", con, esquina, le, les, du, des, au, aux, et, l, d]

# These are never part of a name, unless capitalised in the middle of one.
stop: [a, about, above, after, again, against, ago, ahead, all, almost, alone, already, also, although, always, am, among, an, another,
  anybody, anymore, anyone, anything, anyway, anywhere, apparently, are, as, away, back, be, because, been, before, being, below, between,
  beyond, both, but, can, can't, cannot, could, couldn't, did, didn't, do, does, doesn't, doing, done, don't, due, during, each, either,
  else, enough, entire, even, ever, every, everybody, everyone, everything, everywhere, few, for, further, had, has, hasn't, have, he, he's,
  her, here, here's, him, his, how, however, i, i'd, i'll, i'm, i've, if, inside, instead, is, it, it's, itself, just, least, less, let,
  like, lot, many, may, maybe, me, might, mine, more, most, much, must, my, myself, nearly, neither, never, next, none, nor, nothing, now, nowhere,
  often, once, one, only, or, other, our, out, own, per, quite, rather, really, same, several, shall, she, she's, should, since, so, some,
  somebody, someone, something, somewhere, soon, still, such, than, that, that's, their, them, then, there, there's, these, they, they're,
  this, those, though, through, thru, throughout, till, to, together, too, unless, until, up, upon, us, very, via, was, we, we're, we've, well,
  were, weren't, what, what's, when, where, whether, which, while, who, whole, whose, why, will, with, within, won't, would, yet, you,
  you're, your, two, three, four, five, six, seven, eight, nine, ten, dozen, hundred, thousand, couple, half,
  # Verbs
  advise, affect, appear, arrive, ask, avoid, became, become, began, begin, believe, call, came, care, carry, cause, check, come, confirm,
  continue, cover, cry, die, donate, drove, driving, expect, feel, felt, find, follow, found, gave, get, getting, give, given, go, goes,
  going, gonna, got, gotta, happen, hear, heard, held, help, hit, hold, hurry, keep, kept, knew, know, known, leave, left, live, look, lose,
  made, make, mean, move, open, pass, pray, provide, pull, put, ran, reach, read, receive, remain, report, respond, return, rise, rising,
  run, running, said, sat, save, saw, say, scream, see, seem, seen, sent, share, show, sit, sitting, sleep, smell, sound, spread, stand,
  start, stay, stop, stopped, suffer, take, taken, talk, tell, think, thought, told, took, tried, try, turn, use, wait, walk, warn, watch,
  went, wish, work, worry, worried,
  # Alarm, chatter and time
  absolutely, actually, amp, afraid, alert, asap, assistance, attention, awful, bad, badly, breaking, careful, caution, completely, crazy, critical,
  currently, damn, danger, dangerous, definitely, desperate, disaster, emergency, enormous, extremely, fast, fine, fyi, giant, god, heads,
  heavy, hello, hey, hi, horrible, huge, hurricane, idk, immediate, immediately, important, info, information, insane, issue, latest,
  literally, lol, major, massive, minor, multiple, news, oh, ok, okay, omg, ongoing, partial, partially, please, pls, plz, possible,
  possibly, prayer, pretty, probably, problem, quick, quickly, relief, reportedly, right, rt, safe, scared, scary, serious, seriously,
  severe, situation, smh, sorry, sos, storm, strong, sure, terrible, test, thank, thx, total, totally, tropical, typhoon, u, unable,
  unconfirmed, unknown, update, ur, urgent, urgently, warning, worse, worst, wow, wtf, y'all, yeah, "yes",
  afternoon, earlier, evening, late, later, morning, overnight, today, tomorrow, tonight, yesterday, minute, min, hour, hr, pm,
  monday, tuesday, wednesday, thursday, friday, saturday, sunday,
  people, ppl, person, folks, guy, aunt, uncle, cousin, coworker, boss, kid, child, children, family, neighbor, neighbour, resident, victim, photo, pic, picture, video,
  # Spanish
  acá, ahí, ahora, ahorita, al, algo, alguien, algún, alguno, allá, allí, ante, antes, aquí, así, aún, aunque, bastante, bien, cada, casi,
  como, contra, cual, cuando, dentro, después, donde, dos, tres, cuatro, cinco, durante, e, ella, ellos, entre, era, es, esa, ese, eso,
  está, estaba, estamos, están, estar, este, esto, estoy, fue, fuera, fueron, ha, había, hace, hacer, han, hasta, hay, he, hemos, hoy, hubo,
  lo, luego, más, menos, mi, mis, mientras, mismo, mucho, muy, nada, nos, nosotros, nuestro, nunca, o, otro, para, pero, poco, porque, pues,
  que, quien, se, sea, según, ser, si, sido, siempre, sigue, siguen, sólo, somos, son, soy, su, sus, también, tampoco, tan, tanto, te,
  tenemos, tener, tengo, tiene, tienen, todavía, todo, tras, tu, un, una, uno, usted, va, vamos, van, varios, vez, ya, yo,
  afectado, atención, auxilio, aviso, avisen, ayer, anoche, ayuda, ayudar, ayuden, ayúdennos, alerta, completamente, confirmado,
  cuidado, dice, dicen, dios, emergencia, enorme, eviten, evitar, favor, fuerte, gente, gracias, grave, hola, hora, huracán, información,
  llamen, llega, llegar, llegó, mal, mañana, minuto, mío, niño, noche, noticia, ojo, parece, pasa, pasando, pasar, pasen, pasó, peligro,
  peligroso, peor, persona, familia, anciano, tío, primo, voluntario, fuerza, cruzar, llevar, poder, sale, podemos, porfa, pronto, puede, pueden, puedo, queda, quedó, rápido, reporta, reportan, reporte,
  sabe, salir, saliendo, situación, socorro, sube, subiendo, tarde, tormenta, totalmente, urgente, vecino, vengan, ve, veo, ver, vi, viene,
  # French
  aide, aidez, aussi, avec, avoir, avons, beaucoup, bonjour, bonsoir, ce, ces, cette, chez, depuis, elle, est, été, être, fait, faire, ici,
  il, ils, j'ai, je, leur, ma, mais, merci, mes, moi, mon, ne, nos, notre, nous, ont, ou, par, pas, personne, peut, plaît, plus, pour, qui,
  rien, sa, secours, ses, sommes, sont, suis, svp, tous, tout, très, une, urgence, votre, vous,
  # Haitian Creole
  ak, anba, anpil, anyen, ap, bay, ban, di, ede, èd, fè, gen, genyen, jwenn, ka, kap, ki, konnen, kote, li, m, mèsi, moun, mwen, nou, pa,
  paske, pou, poko, rete, souple, ta, tanpri, timoun, toujou, vin, voye, w, yon]

# Everyday words. They may be part of a name, but are no name alone. A real word
# that is one letter from a kind word belongs here, so that it is not read as a typo.
plain: [able, access, act, action, active, address, age, agency, aid, air, alarm, alive, amount, answer, area, arm, army, authority,
  available, baby, bag, bank, bar, base, basement, bathroom, battery, beautiful, bedroom, best, better, bit, board, body, book, bottle,
  bottom, box, boy, brother, bus, business, busy, buy, car, case, cat, central, chance, change, charge, charger, class, clean, clear,
  close, clothes, cloud, coast, coffee, cold, community, company, concrete, condition, contact, control, cool, corner, country, crew,
  crowd, current, dad, dark, daughter, day, deep, department, detail, different, direction, dirty, dog, door, downtown, drink, driver,
  driveway, drop, dry, early, easy, edge, effort, elderly, empty, end, entrance, equipment, event, eye, face, fact, far, father, feet, fence,
  field, fill, final, fired, fix, flat, floor, flow, foot, force, free, fresh, friend, front, full, fun, game, general, girl, glass,
  good, government, grandma, grandmother, grandpa, great, ground, group, grow, hand, happy, hard, hazard, head, heart, heat, hole, hope,
  hot, human, husband, ice, idea, incident, inch, infrastructure, job, kind, kitchen, knee, lady, land, large, last, leg, level, life, list, local, location,
  loose, loud, love, low, lower, mail, email, man, map, material, matter, member, men, mess, message, metal, meter, middle, mile, mom, moment, money,
  month, mother, name, national, nice, night, noise, normal, note, number, office, officer, official, oil, order, parent, parking, part,
  party, pay, piece, pile, pipe, place, plan, play, poor, post, public, pump, question, quiet, radio, rain, ready, real, reason, region,
  repair, response, rest, risk, rock, room, rough, safety, scene, sea, section, senior, service, set, short, side, sidewalk, sign, single,
  siren, sister, size, sky, slow, small, son, source, space, spot, staff, state, status, step, story, stuff, sun, supply, support, system,
  tall, tank, team, text, thick, thing, tide, time, tired, top, trash, trouble, truck, "true", type, unit, upper, upstairs, vehicle, view,
  visible, volunteer, warm, wave, way, weather, week, weekend, wet, wide, wife, wild, wind, window, woman, women, word, worker, world,
  wrong, yard, year, young,
  abuelo, acceso, aire, amigo, año, área, auto, bebé, bueno, cabeza, carro, caso, cielo, coche, comunidad, cosa, costa, cuadra, día, entrada,
  equipo, foto, frío, gobierno, grupo, hermano, hijo, hombre, infraestructura, suministro, lado, lleno, lluvia, lugar, madre, mamá, mano, mar, mayor, medio,
  mejor, metro, momento, mujer, mundo, nacional, nivel, nombre, número, olor, padre, país, papá, parte, paso, perro, piso, problema,
  puerta, punto, ruido, semana, servicio, sistema, suelo, tiempo, tierra, trabajo, vehículo, ventana, vida, viento,
  enfant, famille, femme, gens, homme, jour, fanmi, pitit, zòn,
  # Near misses
  arching, blame, blaring, blending, bless, breeding, burying, carp, cash, casually, corps, deluxe, displayed, fame, fees, firing, hanger,
  hopeless, impossible, insured, looming, looping, looser, mediation, meditation, patrol, pinged, racing, rubbed, rumble, sealing, shouting,
  stamped, staring, starring, steaming, tapped, thirty, transformed, tripped, twisted, twitter,
  aliento, ambulante, atrasado, capa, cara, cheque, colega, comisión, cómoda, coro, hervido, interno, méjico, variado]
