# The rules by which crest reads reports. docs/rules.md explains each key.
#
# Case and accents do not matter. Plurals, -ed, -ing, Spanish feminine forms and
# regular Spanish verbs are understood, so list the base form. The lists run
# English, Spanish, French, Haitian Creole.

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
#   subjects  mean it beside one of its signs: "the river is rising"
#   hints     mean it only when the report says nothing clearer
#   background  names the disaster as a whole, and yields even to a hint
kinds:
  - name: bridge
    label: Bridge down
    related: [road]
    words: [bridge out, bridge impassable, no bridge, no more bridge, bridge missing, bridge no longer, no ay puente, no hay puente,
      sin puente, puente intransitable, fue puente]
    things: [bridge, overpass, viaduct, causeway, footbridge, drawbridge, flyover, span, trestle, bridge deck, brdg, crossing, guardrail,
      girder, piling, pte, pasarela, paso a desnivel, pontón, puente, viaducto, paso elevado, pont, bridge support, bridge pillar, abutment,
      estribo]
    hints: [bridge, overpass, viaduct, footbridge, drawbridge, puente, viaducto, pont, cars in the water, cars fell off, cars went off]
    subjects: [bridge, overpass, viaduct, span, puente, viaducto]
    signs: [in the water, in the river, in the bay, into the water, into the river, into the bay, unusable, swaying, tilting, scour, gap,
      al río, al agua, inservible, no existe, no aguantó, ladeado]

  - name: road
    label: Road blocked
    related: [debris, tree, landslide, sinkhole, crash]
    words: [impassable, unpassable, impassible, roadblock, road block, road closure, road out, washout, detour, no way through,
      can't get through, cannot get through, can't pass, cannot pass, can't cross, cannot cross, not passable, no through traffic,
      can't get thru, can't get past, can't get by, can't get across, can't drive, no way in, no way across, no way past, no access,
      not drivable, undrivable, inaccessible, closed to traffic, blocked off, way blocked, blocking the way, access blocked, access cut,
      stuck in traffic, nobody getting through, no one getting through, nobody can get through, no one can get through, nobody can cross,
      nobody can pass, no se puede llegar, no se puede entrar, nadie puede cruzar, no podemos cruzar, no hay pase, no ay paso, no ay pase,
      sin pase, no hay acceso, sin acceso, no hay manera de pasar, no hay por donde pasar, no se puede circular, no se puede transitar,
      no podemos pasar, no pueden pasar, nadie puede pasar, no pasan, no pasa nadie, cerrar paso, bloquear paso, tapar paso, cortar paso,
      impedir paso, paso bloqueado, paso cortado, paso obstruido, acceso bloqueado, corte de ruta, vialidad cerrada, intransitable,
      no hay paso, sin paso, no se puede pasar, no se puede cruzar, paso cerrado, desvío, impraticable, do not cross, don't cross,
      no crucen, no pasen, closed both ways, closed in both directions, barré, route barrée]
    things: [road, street, st, rd, ave, avenue, highway, hwy, freeway, interstate, route, boulevard, blvd, lane, roadway, parkway,
      intersection, underpass, tunnel, ramp, pavement, asphalt, culvert, drive, expressway, turnpike, motorway, onramp, offramp, blacktop,
      pkwy, traffic, exit, salida, pista, vialidad, autovía, bulevar, carril, tramo, pavimento, asfalto, acceso, túnel, ctra, calle,
      carretera, camino, avenida, autopista, ruta, vía, calzada, rue, wout, lari]
    hints: [blocked, blocking, blockage, closure, traffic, gridlock, turn around, bloqueado, obstruction, transport, transportation,
      turning back, turned back, reroute, diversion, another route, another way, alternate route, cars stranded, cars stuck, cut off,
      carros varados, autos varados, vehículos varados, incomunicado, obstrucción, trancón, embotellamiento, transporte, vialidad,
      otra ruta, ruta alterna, vía alterna, bloqueo, tráfico, tránsito, bloke]
    subjects: [road, street, highway, hwy, route, lane, avenue, pavement, calle, carretera, camino, autopista, avenida, vía, pista, ruta]
    signs: [jammed, barricade, turning back, turned back, no good, chewed up, eroded, no go, eaten away, standstill, tapar, trancar,
      abrir grieta, interrumpir, socavar, atascar]

  - name: flood
    label: Flooding
    related: [levee]
    words: [flood, flooded, flooding, floodwater, flashflood, inundated, inundation, submerged, underwater, under water, swamped, deluge,
      waterlogged, storm surge, high water, deep water, standing water, rushing water, rising water, water rising, water level,
      water up to, water over, water coming, water pouring, water everywhere, water inside, water in the house, water in the street,
      feet of water, foot of water, ft of water, inches of water, full of water, knee deep, waist deep, chest deep, neck deep,
      river rising, river overflow, burst its banks, over its banks, fldng, floodwaters, highwater, awash, storm tide, king tide,
      tidal surge, ankle deep, knee high, waist high, chest high, its banks, their banks, meters of water, metres of water,
      filling with water, filling up with water, covered in water, surrounded by water, like a river, like a lake, is a river, is a lake,
      into a river, into a lake, cars floating, car floating, furniture floating, cut off by water, swollen river, swollen creek,
      overflowing river, rising river, totally under, completely under, is the ocean, like the ocean, water got in, water came through,
      botó río, vino agua, río se desbordó, agua alta, aguas altas, inundar, anegar, aniego, anegación, encharcar, encharcamiento,
      desborde, desbordar, desbordando, marea de tormenta, marea alta, mar de leva, penetración del mar, golpe de agua, correntada,
      debajo del agua, llenar de agua, cubierto de agua, rodeado de agua, metros de agua, pies de agua, parece un río, parecen ríos,
      es un río, son ríos, como un río, es una laguna, carros flotando, autos flotando, salir de su cauce, salir del cauce, inundación,
      inundado, anegado, anegamiento, sumergido, crecida, riada, marejada, desbordamiento, desbordado, desbordó, bajo agua, agua sube,
      sube el agua, agua subiendo, agua hasta, agua llega, nivel del agua, lleno de agua, metro de agua, entra el agua, inondation,
      inondé, inondée, crue, inondasyon, inonde, over the banks, over its bank, stalled in water, ponding, drains overwhelmed, baha]
    hints: [water, surge, overflow, wading, floating, swimming, wade, soaked, feet deep, flotando, nadando, agua, creciente, stalled cars,
      cars stalled, torrential, heavy rain, rain water, lluvias torrenciales, inundaciones]
    subjects: [water, wtr, river, creek, bayou, canal, lake, sea, ocean, tide, surge, wave, bay, gulf, agua, río, arroyo, quebrada,
      laguna, mar, marea, ola, oleaje]
    signs: [rise, rising, risen, rose, climb, higher, is high, deep, deeper, knee, waist, chest, neck, ankle, hip, feet, foot, ft, inch,
      pour, rush, seep, creep, enter, reach, swallow, cover, overflow, swollen, crest, came in, come in, coming in, came up, coming up,
      came over, coming over, pushed in, pushing in, spilling over, window, door, porch, floor, basement, living room, kitchen, doorstep,
      in house, in home, in street, on road, on street, across road, in yard, pouring, sube, subiendo, coming, in backyard, in garage,
      in car, hood, subir, crecer, entrar, meter, metió, metiendo, tapar, cubrir, arrastrar, alcanzar, invadir, se salió,
      se está saliendo, rodilla, cintura, pecho, cuello, tobillo, ventana, puerta, adentro, dentro, por todos lados, por todas partes,
      en calle, en casa]

  - name: fire
    label: Fire
    words: [fire, wildfire, bushfire, brushfire, housefire, blaze, blazing, ablaze, flame, aflame, burning, burned down, burnt down,
      inferno, fireball, arson, smoldering, smouldering, on fire, tree on fire, in flames, up in smoke, burned to the ground,
      burnt to the ground, burning down, conflagration, firestorm, smoke pouring, smoke billowing, smoke coming, black smoke, thick smoke,
      heavy smoke, smell smoke, smell of smoke, full of smoke, fully involved, caught on fire, send engines, coger candela, incendiar,
      arder, se quemó, se queman, se quemaron, quemando, quemándose, candela, lumbre, conato, humo negro, mucho humo, columna de humo,
      sale humo, saliendo humo, hay llamas, las llamas, se prendió, prendido fuego, calcinado, flama, incendio, incendiado, fuego,
      en llamas, llamarada, ardiendo, arde, se quema, quemazón, incendie, feu, flamme, dife]
    hints: [smoke, smoking, burned, burnt, ember, engulfed, burn, charred, alight, ignited, torched, call firefighters, llamen bomberos,
      humo, humareda, llamas, quemado, fumée, lafimen, smoky, soot, siniestro]
    supplies: [firefighter, firemen, fire crew, extinguisher, bombero, extintor]

  - name: gas
    label: Gas leak
    related: [chemical]
    words: [gas leak, leaking gas, gas smell, smell gas, smell of gas, smell like gas, gas odor, gas odour, odor of gas, gas hissing,
      hissing gas, natural gas, rotten egg, propane, methane, butane, gasleak, smell like sulfur, smell of sulfur, carbon monoxide,
      huevo podrido, huele a azufre, olor a azufre, gas lp, fuga de gas, escape de gas, olor a gas, huele a gas, propano, fuite de gaz,
      odeur de gaz, gas cloud, nube de gas, fuga en tanque de gas]
    things: [gas line, gas main, gas pipe, gas meter, gas pipeline, gas tank, gas valve, gas cylinder, balón de gas, tanque de gas,
      tubo de gas, ducto de gas, cilindro de gas, pipa de gas, garrafa, bombona, tubería de gas, línea de gas, gasoducto, pipeline]
    hints: [gas, hissing, sulfur, gaz, don't light, no matches, no prendan, no enciendan, gas main, gas line, gas pipe, azufre]
    subjects: [gas, gaz, lpg, glp]
    signs: [smell, smelly, smelt, odor, odour, stink, stench, reek, fumes, hiss, leak, escape, spew, vent, pouring, whiff, bubbling,
      hissing, sale, saliendo, everywhere, olor, oler, huele, apestar, peste, fuga, fugar, escapar, pérdida, salir, silbido, silbar]

  - name: power
    label: Power out
    words: [by candlelight,
      blackout, black out, power outage, power out, power off, power cut, power failure, power went out, lights out,
      lights went out, live wire, downed line, downed wire, arcing, transformer, powerline, power line, brownout, power loss, power down,
      lines down, wires down, electrical outage, electric outage, power went, live cable, live line, high voltage, no juice,
      load shedding, apagones, fue luz, blacked out, torre de alta tensión, sin fluido, fue corriente, fue energía, fue electricidad,
      luz se fue, ido la luz, no ha vuelto la luz, no vuelve la luz, no regresa la luz, no llega la luz, sin servicio eléctrico,
      sin suministro eléctrico, sin fluido eléctrico, falla eléctrica, avería eléctrica, alta tensión, cortocircuito, corto circuito,
      cable vivo, cable pelado, cable suelto, tendido eléctrico, power not back, power isn't back, apagón, se fue la luz, corte de luz,
      corte de energía, corte eléctrico, transformador, panne de courant, coupure de courant, blakawout]
    things: [power, electricity, grid, substation, wire, line, pole, power pole, utility pole, cable, light, generator, luz, pwr,
      electric, utility line, pylon, streetlight, transmission tower, transmission line, torre de alta tensión, torre eléctrica,
      corriente, energía, cableado, red eléctrica, línea eléctrica, electricidad, poste, subestación, tendido]
    supplies: [elec,
      power, electricity, electric, light, generator, luz, pwr, energía eléctrica, servicio eléctrico, fluido eléctrico,
      electricidad, corriente, energía, generador, électricité, courant, kouran, limyè, elektrisite]
    hints: [outage, power, electricity, electrical, substation, sparking, spark, in the dark, utilities, utility, is dark, went dark,
      gone dark, pitch black, pitch dark, darkness, candle, oscuridad, en tinieblas, electricidad, eléctrico, chispa, a oscuras,
      électricité, kouran]
    subjects: [elec,
      power, pwr, electricity, electric, wire, cable, pole, luz, light, electricidad, energía, poste]
    signs: [out, "off", dead, died, flicker, spark, dangling, hanging, buzzing, on ground, in street, in road, across road, is off,
      is out, are out, is dead, are dead, sparking, cortado, cortar, corte, quitar, apagar, chispa, chispear, chisporrotear, colgar,
      en suelo, en piso, tirado]

  - name: building
    label: Building damage
    related: [rescue]
    words: [rubble, pancaked, structural damage, wind damage, unstable structure, roof off, roofless, lost roof, no roof, roof missing,
      roof lifted, roof flew, came off the roof, off its foundation, off the foundation, property damage, storm damage, in ruins,
      nothing left of, walls cracked, destechar, destechado, perder techo, en ruinas, ruina, daños materiales, daños estructurales,
      sin techo, daño estructural, décombres, dekonm, took the roof, lost the roof, se llevó el techo, se voló el techo, reduced to rubble]
    things: [building, house, home, roof, wall, ceiling, structure, apartment, school, church, hospital, hotel, motel, warehouse, store,
      tower, garage, balcony, facade, chimney, trailer, condo, factory, library, mall, gym, university, clinic, market, prison, stadium,
      shop, porch, bldg, apt, floor, stairwell, staircase, foundation, window, shingle, siding, steeple, rafter, beam, column, pillar,
      barn, shed, hangar, complex, duplex, dorm, residence, property, hall, restaurant, office, center, station, plant, mill, pharmacy,
      theater, parking deck, carport, awning, barda, lámina, chapa, calamina, teja, techumbre, fachada, balcón, columna, viga, losa,
      cimiento, escalera, inmueble, construcción, departamento, apartamento, torre, tienda, mercado, colegio, clínica, almacén, nave,
      galpón, gimnasio, fábrica, ventana, edificio, casa, vivienda, techo, tejado, pared, muro, estructura, escuela, iglesia, bodega,
      bâtiment, maison, immeuble, toit, mur, école, église, kay, lekòl, legliz]
    hints: [structural, escombros]

  - name: rescue
    label: People trapped
    words: [trapped, stranded, marooned, rescue, pinned, buried alive, stuck inside, people stuck, family stuck, under rubble,
      stuck on roof, people on roof, family on roof, on the rooftop, can't get out, cannot get out, drowning, airlift, atrapado,
      entrapped, entrapment, stuck in attic, stuck in car, stuck in house, stuck in elevator, stuck upstairs, we stuck, can't escape,
      cannot escape, can't leave, cannot leave, unable to get out, unable to leave, no way out, get us out, get them out, get me out,
      save us, come get us, clinging, under debris, under wreckage, under slab, beneath rubble, in rubble, people inside, someone inside,
      screaming for help, calling for help, crying for help, yelling for help, cries for help, need evac, need evacuation,
      need extraction, atrapar, bajo escombros, entre escombros, debajo de escombros, no puedo salir, no puede salir, no logran salir,
      sin poder salir, sáquennos, sáquenos, sacarnos, sacarlos, sálvennos, rescátennos, gente adentro, personas adentro, se oyen gritos,
      se escuchan gritos, se lo llevó la corriente, se la llevó la corriente, arrastrado por la corriente, salvamento, varado, rescate,
      rescatar, sepultado, soterrado, no pueden salir, no podemos salir, ahogando, coincé, piégé, sauvetage, sous les décombres,
      anba dekonm, kwense, can't get out of, cannot get out of, get us out of, get them out of, save me, rescue us, rescue me,
      yelling inside, screaming inside, under the ruins, people under, prises au piège]
    supplies: [rescue, boat, helicopter, rescuer, search team, rescatista, socorrista, rescate, bote, lancha]
    hints: [stuck, attic, rooftop, on the roof, on roof, buried, survivor, sar, in attic, on rooftop, swept away, screaming, voices,
      banging, en azotea, en tejado, gritos, atorado, encerrado, azotea, en el techo, aislado]
    subjects: [people, ppl, person, family, families, kid, child, children, man, woman, couple, someone, neighbor, resident, senior,
      elderly, grandma, driver, we, we're, they, they're, i'm, us, folks, adult, girl, boy, lady, guy, mom, dad, mother, father, student,
      worker, patient, hombre, mujer, mamá, papá, muchacho, gente, persona, familia, niño, señora, señor, vecino, anciano, abuelo,
      alguien, estamos, estoy]
    signs: [stuck, buried, swept away, on roof, on rooftop, on top of, from roof, from rooftop, in attic, up a tree, atorado,
      debajo de losa, bajo losa, subido en, trepado, encerrado, atascado, enterrado, aislado, en techo, en azotea, en tejado, en ático,
      sobre techo, arriba del techo, waving, clinging, marooned]

  - name: medical
    label: Medical emergency
    words: [medical, injured, injury, wounded, wound, bleeding, unconscious, not breathing, can't breathe, heart attack, cardiac,
      chest pain, seizure, overdose, fracture, broken leg, broken arm, in labor, giving birth, ambulance, paramedic, medic, first aid,
      cpr, insulin, dialysis, medicine, medication, triage, casualty, people hurt, badly hurt, is hurt, are hurt, isn't breathing,
      stopped breathing, trouble breathing, difficulty breathing, short of breath, struggling to breathe, no pulse, unresponsive,
      passed out, fainted, having a baby, in labour, asthma, having a stroke, had a stroke, heat stroke, heatstroke, hypothermia,
      allergic reaction, anaphylaxis, convulsing, convulsion, electrocuted, concussion, laceration, hemorrhage, losing blood,
      lot of blood, blood loss, bad cut, deep cut, severe burns, snake bite, snakebite, diabetic shock, emt, medevac, got hurt,
      someone hurt, man collapsed, woman collapsed, person collapsed, someone collapsed, very sick, man not responding,
      woman not responding, won't wake up, gash, malherido, dio ataque, no reacciona, desangrar, herir, lastimado, lesión, sangrar,
      hemorragia, perder sangre, desmayar, desmayo, convulsionar, no puede respirar, no puedo respirar, le falta el aire,
      ataque al corazón, ataque cardíaco, paro cardíaco, dolor de pecho, dolor en el pecho, derrame cerebral, de parto, dando a luz,
      dar a luz, fractura, fracturado, quemadura, asma, electrocutado, hipotermia, golpe de calor, intoxicado, muy enfermo, herido,
      lesionado, sangrando, inconsciente, no respira, infarto, ambulancia, paramédico, médico, medicina, medicamento, insulina, diálisis,
      primeros auxilios, blessé, médicament, médicale, médecin, blese, medikaman, sick people, people sick, are sick, sick child,
      sick children, sick baby, medecine, health care, hospital overwhelmed, clinic overwhelmed, gente enferma, hay enfermos, amputation,
      surgery, cirugía]
    supplies: [doctor, nurse, oxygen, medical, medic, medicine, medication, meds, insulin, dialysis, ambulance, paramedic, first aid,
      antibiotic, treatment, surgeon, blood, hospital, health care, pill, prescription, inhaler, epipen, bandage, stretcher, care, ems,
      emt, pastilla, remedio, suero, camilla, vendas, sangre, doctora, antibiótico, médico, medicina, medicamento, insulina, ambulancia,
      oxígeno, enfermera, médecin, médicament, soins, doktè, medikaman, swen]
    hints: [hurt, sick, ill, doctor, nurse, patient, diabetic, pregnant, stroke, oxygen, health, ems, pain, dizzy, illness, healthcare,
      ventilator, trauma, dolor, sangre, paciente, diabético, enfermedad, oxígeno, enfermo, embarazada, salud, malade, santé, malad]
    subjects: [leg, arm, ankle, hip, rib, bone, wrist, skull, head, pierna, brazo, tobillo, cadera, costilla, hueso, cabeza]
    signs: [broke, broken, crushed, gash, cut, trauma, rompió, roto, romper, quebrar, golpe, golpear]

  - name: water
    label: Water needed
    related: [food]
    words: [nothing else to drink, nada que tomar, nada de beber, nada de tomar,
      drinking water, potable water, clean water, bottled water, fresh water, tap water, boil water, water shortage, water outage,
      water supply, water distribution, contaminated water, water contaminated, dirty water, water main, burst pipe, thirsty, thirst,
      nothing to drink, water to drink, taps dry, dry taps, dehydrated, dehydration, food and water, water and food, water contamination,
      water truck, water tanker, water point, water delivery, boil notice, boil advisory, undrinkable, water purification, line for water,
      queue for water, nada para tomar, nada que tomar, nada para beber, nada que beber, pipa de agua, camión cisterna, garrafón,
      hervir agua, no sale agua, no llega agua, no cae agua, fue agua, deshidratado, deshidratación, sediento, fila para agua,
      suministro de agua, servicio de agua, agua potable, agua limpia, agua embotellada, agua contaminada, agua para beber,
      agua para tomar, corte de agua, sed, eau potable, soif, swaf]
    things: [water pipe, water line, water tower, water plant, water pump, water system, water service, acueducto, tubería de agua,
      tubería, cañería]
    supplies: [water, drinking water, potable water, clean water, bottled water, fresh water, running water, tap water, water supply,
      water to drink, food and water, water and food, h2o, wtr, agua para beber, agua para tomar, agua, agua potable, agua limpia, eau,
      eau potable, dlo]
    hints: [water, agua, eau, dlo]
    subjects: [water, tap, faucet, agua, grifo, llave, canilla, pluma]
    signs: [drink, dry, brown, cloudy, unsafe, not safe, undrinkable, pressure, shut off, cut off, turned off, is off, is out, bottle,
      gallon, jug, ration, cortado, beber, tomar, seco, sucio, turbio, presión, cortar, botella, racionar]

  - name: food
    label: Food needed
    words: [food, hungry, hunger, starving, starvation, famine, malnutrition, nothing to eat, something to eat, haven't eaten,
      food and water, water and food, baby formula, not eaten, hasn't eaten, haven't had a meal, empty stomach, que comer, para comer,
      no han comido, no hemos comido, hambriento, hambruna, comida, alimento, hambre, víveres, nada que comer, sin comer, nourriture,
      faim, famine, manje, grangou, want to eat, need to eat, anything to eat, nothing to feed, denrées alimentaires, aliments]
    supplies: [food, meal, rice, milk, bread, formula, baby formula, groceries, ration, food and water, water and food, mre, baby food,
      canned goods, pan, que comer, para comer, arroz, ración, comida, alimento, víveres, leche, despensa, nourriture, manje]
    hints: [meal, groceries, ration, rice, mre, pantry, soup kitchen, olla común, comedor, despensa, manger]

  - name: shelter
    label: Shelter needed
    words: [homeless, displaced, tent, tarp, tarpaulin, shelter full, overcrowded, at capacity, over capacity, nowhere to go,
      nowhere to sleep, nowhere to stay, place to stay, place to sleep, sleeping outside, overcrowding, turning people away,
      people turned away, families turned away, somewhere to stay, somewhere to sleep, lost our home, lost my home, lost their home,
      sleeping in car, sleeping on floor, sleeping in street, need place, no place to go, buscar refugio, donde dormir, donde quedarnos,
      dónde ir, dormir en calle, dormir en piso, dormir en suelo, durmiendo en calle, durmiendo en piso, durmiendo en suelo,
      a la intemperie, hacinamiento, hacinado, sobrecupo, no hay cupo, sin cupo, no cabe nadie, no cabemos, no caben, sin hogar, sin casa,
      damnificado, desplazado, carpa, refugio lleno, albergue lleno, sans abri, tente, bâche, tant, prela, no house, no home,
      don't have house, lost house, lost our house, lost my house, living in street, live in street, sleep in street, sleep in the open,
      sleeping in the open, sleep outside, living outside, temporary shelter, sleeping bag, no roof over, sin vivienda,
      dormir a la intemperie, dòmi nan lari]
    supplies: [shelter, tent, tarp, cot, bed, blanket, housing, place to stay, place to sleep, refugio, mattress, bedding, sleeping bag,
      lodging, accommodation, somewhere to stay, somewhere to sleep, donde dormir, donde quedarnos, dónde ir, abrigo, colchoneta, colchón,
      frazada, lona, toldo, alojamiento, albergue, carpa, catre, cama, cobija, manta, abri, tente, tant, prela]
    hints: [shelter, cot, blanket, refugio, housing, no room, no space, evacuee, alojamiento, albergue, abri]
    subjects: [shelter, gym, evacuation center, refuge, refugio, albergue, gimnasio]
    signs: [full, packed, crowded, crammed, capacity, overflow, overwhelmed, maxed, no room, no space, out of room, out of space,
      no more room, turning away, turned away, at max, not taking anyone, not accepting, no recibe, no aceptan, lleno, llenar, repleto,
      saturado, abarrotado, rebasado, al tope, a reventar, cupo, capacidad, no hay espacio, no hay lugar, sin espacio]

  - name: landslide
    label: Landslide
    words: [landslide, mudslide, rockslide, rockfall, mudflow, landslip, land slide, mud slide, rock slide, debris flow, avalanche, lahar,
      earthslide, slope failure, falling rocks, huaico, huayco, aluvión, deslavar, desgajamiento, desgajar, corrimiento,
      desprendimiento de rocas, desprendimiento de tierra, derrumbe en carretera, derrumbe en vía, derrumbe en camino, derrumbe en cerro,
      vino cerro, deslave, deslizamiento, alud, avalancha, derrumbe de tierra, glissement de terrain, éboulement]
    things: [hillside, slope, cliff, bluff, hill, mountainside, loma, barranco, montaña, ladera, cerro, talud]
    hints: [mud, slide, boulder, erosion, lodo]
    subjects: [mud, rock, boulder, earth, hillside, lodo, barro, roca, piedra, tierra, ladera]
    signs: [slid, slide, came down, coming down, fall, fell, buried, cover, all over, sepultado, deslizar, caer, cayó, cayeron, cayendo,
      tapar, sepultar, cubrir, on road, across road, on highway, en carretera, en vía]

  - name: levee
    label: Levee or dam failure
    words: [levee breach, dam breach, dam burst, dam break, levee break, overtopping, overtopped, sand boil, over levee, through levee,
      over dike, over dam, over floodwall, over seawall, water over levee, water over dam, water coming over levee,
      water pouring over levee, water coming through levee, water pouring through levee]
    things: [levee, dam, dike, dyke, floodwall, flood wall, seawall, sea wall, floodgate, flood gate, spillway, embankment, berm, levy,
      breakwater, sluice, reservoir, canal wall, canal bank, terraplén, malecón, rompeolas, embalse, espigón, dique, presa, represa,
      compuerta, bordo, muro de contención, digue, barrage, pump station, pumping station, estación de bombeo]
    hints: [levee, dam, dike, dyke, floodwall, flood wall, seawall, spillway, breach, sandbag, dique, represa, digue]
    subjects: [levee, dam, dike, dyke, floodwall, seawall, reservoir, embalse, dique, presa, represa, bordo]
    signs: [hole, gap, seep, overflow, eroding, about to go, not holding, won't hold, rebasado, rebalsar, rebosar, brecha, boquete,
      filtración, filtrar, rebasar, no aguanta]

  - name: chemical
    label: Chemical spill
    words: [chemical, hazmat, toxic, chlorine, ammonia, benzene, oil spill, fuel spill, diesel spill, oil slick, oil sheen, oil leak,
      hazardous material, radiation, acid spill, hazardous, pesticide, poisonous, noxious, chem, solvent, radioactive, derramar,
      materiales peligrosos, sustancia peligrosa, pesticida, ácido, venenoso, químico, tóxico, cloro, amoníaco, derrame, chimique,
      toxique]
    hints: [spill, fumes, sheen, acid, plume, contamination, eyes burning, burning eyes, vapores, yellow cloud, green cloud,
      strange cloud, vapor, strange smell, weird smell, throat burning, eyes burn, eyes sting, nube amarilla, olor raro, olor extraño,
      arden los ojos, ardor, contaminación]
    subjects: [oil, crude, fuel, diesel, gasoline, tanker, tank, drum, barrel, railcar, petróleo, crudo, aceite, combustible, gasolina,
      tanque, cisterna, tambo, barril]
    signs: [leak, spill, spilt, ooze, slick, sheen, on water, in water, over water, fuga, mancha, gotear, regar, en agua]

  - name: security
    label: Looting or violence
    words: [looting, looter, looted, loot, robbery, robbed, robbing, burglary, theft, thief, thieves, stealing, break in, breaking into,
      broke into, gunfire, gunshot, gunman, gunmen, shots fired, shooting, armed men, riot, violence, assault, rape, vandalism, ransack,
      stabbed, stabbing, mugged, carjacking, kidnapped, heard shots, got shot, been shot, with guns, with a gun, gunpoint, unrest,
      rioting, smashing windows, broken into, breaking in, saquear, robar, asaltar, rapiña, balazo, disparar, tiros, hombres armados,
      gente armada, apuñalado, secuestro, vandalismo, ratero, delincuente, desmanes, pillaje, saqueo, saqueando, saqueador, saquearon,
      robo, robando, ladrón, asalto, tiroteo, balacera, disparo, disturbio, violencia, pillage, voleur, insécurité, vòlè, piyaj]
    supplies: [security, police, seguridad, policía, sécurité, sekirite]
    hints: [security, gun, armed, fight, gang, stolen, crime, brawl, weapon, knife, pelea, arma, inseguridad, delincuencia, seguridad]

  - name: missing
    label: Person missing
    words: [missing person, missing people, missing child, missing children, missing boy, missing girl, missing man, missing woman,
      person missing, people missing, child missing, went missing, gone missing, still missing, unaccounted, last seen, lost child,
      has anyone seen, have you seen, haven't heard from, desaparecido, are missing, been missing, reported missing, missing since,
      has anybody seen, anyone seen, anybody seen, no word from, no news from, no sign of, not heard from, never came back,
      never came home, didn't come home, hasn't come home, never returned, separated from, amber alert, wandered off, desaparición,
      no aparece, no aparecen, no sabemos nada de, no sé nada de, sin noticias de, alguien ha visto, han visto a, visto por última vez,
      paradero, no localizado, extraviado, niño perdido, se busca, disparu, disparèt]
    hints: [missing, disappeared, whereabouts, can't find, buscamos, is missing, buscan a, busco a, buscando a, desapareció,
      desaparecieron]
    subjects: [son, daughter, mother, mom, father, dad, brother, sister, husband, wife, parent, grandma, grandpa, grandmother,
      grandfather, child, kid, boy, girl, uncle, aunt, cousin, relative, hijo, madre, mamá, padre, papá, hermano, esposo, abuelo, niño,
      tío, primo, familiar]
    signs: [missing, looking for, searching for, can't find, cannot find, can't reach, can't locate, trying to find, is missing,
      disappeared, vanished, able to reach, unable to reach, lost contact, lost touch, buscar a, buscamos a, perdimos contacto,
      desapareció, desaparecieron, no encuentro, no encontramos, no localizo, se perdió]

  - name: tree
    label: Tree down
    related: [building]
    words: [uprooted, fallen tree, tree across, tree blocking, tree on house, tree on car, tree on road, tree on roof, tree on line,
      tree in road, tree through roof, treefall, oak fell, oak came down, pine fell, pine came down, palm fell, fallen oak, fallen pine,
      fallen palm, cayó palma, cayó palmera, cayó pino, palma caída, palmera caída, pino caído, árbol sobre, árbol encima,
      árbol atravesado]
    things: [tree, branch, limb, trunk, palm tree, pine tree, oak tree, palmera, tronco, árbol, rama, arbre, pyebwa]
    hints: [tree, árbol]
    subjects: [tree, limb, branch, árbol, rama]
    signs: [fell, fallen, toppled, snapped, came down, lying, landed, on my, on our, cayó, cayeron, caído, tapar, tirado, tumbar,
      aplastar]

  - name: sewage
    label: Sewage overflow
    words: [sewage, sewer, wastewater, septic, sewage overflow, sewer overflow, sanitation, latrine, feces, aguas negras,
      aguas residuales, aguas servidas, toilets backing up, toilets overflowing, drains backing up, manhole overflowing, black water,
      human waste, drenaje desbordado, alcantarilla desbordada, aguas cloacales, aguas usadas, heces, fosa séptica, alcantarillado,
      cloaca, égout]
    things: [manhole, drain, alcantarilla, drenaje]
    supplies: [toilet, latrine, sanitation, baño, letrina, twalèt]
    hints: [manhole, stench, alcantarilla, drenaje]
    subjects: [manhole, drain, toilet, alcantarilla, drenaje, desagüe, coladera]
    signs: [overflow, clogged, backed up, backing up, backup, gushing, tapar, rebosar, brotar]

  - name: communications
    label: Communications down
    words: [cell tower, cell service, cell signal, phone service, no service, no bars, can't call, telecom, comms, cell outage,
      network outage, phone outage, internet outage, service outage, comms outage, calls not going, calls dropping, calls failing,
      can't make calls, can't text, 911 down, 911 not working, telecommunications, connectivity, cayó la red, red caída, no hay red,
      sin red, no entran llamadas, no salen llamadas, no hay línea, telefonía, telecomunicaciones, sin servicio, can't get a signal,
      can't get signal]
    things: [phone, phone line, cell, network, internet, wifi, antenna, communication, landline, signal, cellular, cell network,
      mobile network, radio tower, communications, señal, celular, teléfono, antena, comunicación, réseau]
    supplies: [dial tone,
      signal, cell service, cell signal, phone service, reception, coverage, internet, wifi, network, communication, comms,
      señal, cobertura, comunicación, réseau, rezo, siyal]
    subjects: [internet, phone, network, cell, wifi, landline, señal, teléfono]
    signs: [out, dead, is out, are out, is dead, are dead]

  - name: fuel
    label: Fuel needed
    words: [out of gas, gas shortage, pumps dry, pumps are dry, carburant, gazolin, line for gas, line for fuel]
    supplies: [fuel, gasoline, petrol, diesel, gas, combustible, nafta, bencina, gasoil, gasolina, carburant, essence, gazolin, gaz]
    hints: [fuel, gasoline, petrol, diesel, combustible, gasolina, nafta, bencina]

  - name: sinkhole
    label: Sinkhole
    words: [sinkhole, sink hole, subsidence, ground opened, ground gave way, ground collapsed, ground sank, ground sinking, ground caved,
      hole opened, hundió suelo, hundió tierra, hundió piso, abrió tierra, abrió suelo, abrió hoyo, abrió hueco, socavamiento, socavón,
      hundimiento, sumidero]
    hints: [crater, huge hole, big hole, giant hole, hoyo, hueco]

  - name: boat
    label: Boat in trouble
    words: [capsized, capsize, adrift, aground, shipwreck, overboard, taking on water, boat accident, man overboard, naufragar, encallar,
      zozobrar, naufragio, a la deriva, encallado, zozobró, naufrage]
    things: [boat, barge, ship, vessel, ferry, trawler, barco, bote, lancha, barcaza, embarcación, bateau, bato]
    hints: [barge, vessel, trawler, mayday, barcaza, embarcación]
    subjects: [boat, barge, ship, vessel, ferry, trawler, sailboat, yacht, barco, bote, lancha, barcaza, embarcación, panga, velero,
      buque]
    signs: [distress, drift, loose, flipped, overturned, in trouble, volcar, voltear, soltar, suelto]

  - name: crash
    label: Vehicle crash
    words: [crash, collision, collided, pileup, pile up, rollover, jackknifed, derailed, derailment, car accident, traffic accident,
      car wreck, chocar, fender bender, bad wreck, hit and run, run over, atropellar, carambola, accidente de tránsito,
      accidente de tráfico, accidente vial, vuelco, choque, chocó, chocaron, colisión, volcadura, descarrilamiento]
    hints: [accident, wreck, overturned, accidente, volcado, aksidan]
    subjects: [car, truck, bus, van, semi, vehicle, suv, motorcycle, carro, coche, auto, camión, camioneta, autobús, guagua, tráiler,
      vehículo, moto]
    signs: [flipped, overturned, rolled over, skidded, accident, wreck, wrecked, volcado, volcar, voltear, estrellar, accidente]

  - name: explosion
    label: Explosion
    related: [fire]
    words: [explosion, blast, detonation, bomb, detonación, estallido, eksplozyon]
    hints: [exploded, blew up, explode, blown up, loud boom, loud bang, huge boom, explotar, estallar, estruendo, explotó, estalló]

  - name: debris
    label: Debris
    hints: [debris, wreckage, débris]
    related: [building, tree]
    subjects: [debris, wreckage, junk, desechos, escombros]
    signs: [pile, everywhere, all over, scattered, strewn, removal, cleanup, blocking, on road, in road, on street, in street, montón,
      regado, retirar, en calle, en vía, en carretera]

  - name: tornado
    label: Tornado
    related: [building]
    words: [tornado, twister, waterspout, funnel cloud, funnel, torbellino, manga de agua, tromba, tornade]

  - name: disease
    label: Disease outbreak
    related: [medical]
    words: [outbreak, epidemic, cholera, stomach bug, stomach flu, norovirus, leptospirosis, hepatitis, contagious, getting sick,
      pneumonia, neumonía, gastroenteritis, contagio, dengue, malaria, typhoid, measles, diarrhea, diarrhoea, dysentery, disease,
      food poisoning, brote, epidemia, cólera, diarrea, épidémie, kolera]
    hints: [fever, vomiting, infection, rash, flu, virus, infección, gripe, fiebre, vómito, fièvre, lafyèv]

  - name: death
    label: Deaths
    words: [dead body, dead bodies, corpse, cadaver, human remains, cadavre, kadav, body floating, bodies floating, found body,
      body found, found dead, cuerpo sin vida, sin vida, víctimas mortales]
    hints: [dead, death, killed, fatality, bodies, drowned, died, deceased, fatalities, death toll, murió, murieron, muerte, fallecer,
      ahogado, muerto, fallecido, mort, mouri]

  - name: evacuation
    label: Evacuation
    hints: [evacuation, evacuate, evac, desalojar, evacuación, evacuar, evacuado, evacuando, desalojo]

  - name: animal
    label: Animals
    words: [dead animal, loose animal, animal muerto]
    hints: [animal, livestock, cattle, alligator, gator, snake, pet, wildlife, cow, herd, horses loose, stray dog, crocodile, vaca, reses,
      culebra, serpiente, cocodrilo, fauna, ganado, caimán, mascota]

  - name: earthquake
    label: Earthquake
    background: [earthquake, quake, aftershock, tremor, ground shaking, strong shaking, seismic, epicenter, magnitude, temblar, tiembla,
      seísmo, sísmico, epicentro, remezón, sacudida, terremoto, sismo, temblor, réplica, séisme, tremblement de terre, tranblemanntè]

  - name: supplies
    label: Supplies needed
    related: [food, water]
    words: [supply shortage, relief supplies, supplies running low, supplies running out, supplies are low, supplies low]
    supplies: [pampers, toallitas,
      supplies, provisions, essentials, diaper, clothes, clothing, hygiene kit, toiletries, soap, batteries, flashlight,
      suministros, provisiones, insumos, ice, hielo, pañal, ropa, artículos de higiene, jabón, pilas, linterna]

  - name: tsunami
    label: Tsunami
    related: [flood]
    words: [tidal wave, maremoto, raz de marée]
    hints: [tsunami]

  # Something has fallen, and the report does not say what: "Big Rusty collapsed".
  - name: collapse
    label: Collapse
    related: [bridge, building, landslide, levee, rescue]
    hints: [collapse, collapsed, caved, caved in, cave in, crumbled, came down, fell down, gave way, is down, is gone, flattened,
      colapsar, colapso, colapsado, derrumbar, derrumbe, derrumbo, derrumbado, derrumbaron, desplomar, desplome, desplomo, desplomado,
      se cayó, se cayeron, vino abajo, effondrement, effondré, kraze, buckled, fell in, come down, fallen in, cedió, se partió, se lo llevó,
      hecho pedazos]

# Beside one of a kind's things, these say that it is broken.
damage: [down, downed, collapse, collapsed, gone, fell, fall, fallen, broke, broken, break, destroyed, damage, damaged, closed, closure,
  blocked, blocking, cut, cut off, shut, went out, knocked out, took out, taken out, wiped out, washed out, washed away, gave way,
  giving way, gave out, caved, cave in, crumble, crack, buckled, snapped, failed, failure, fail, burst, breach, ruptured, rupture, leak,
  toppled, peeled, dropped, torn, tore, ripped, blown, blew, flattened, leveled, crushed, smashed, wrecked, ruined, unsafe, unstable,
  sagging, leaning, sank, sunk, sinking, offline, not working, is dead, are dead, in half, split, compromised, barricaded, obstructed,
  swept away, carried away, blown away, blew off, came off, came apart, came down, fell apart, falling apart, went down, cave, demolished,
  shattered, splintered, severed, undermined, knocked down, knocked over, knocked off, tipped over, bent, twisted, mangled, totaled,
  obliterated, tilted, sheared, disintegrated, unusable, out of service, out of order, shutdown, closing, no longer there, destruction,
  busted, is out, are out, is down, is gone, fell down, caved in, missing, is missing, disappeared, vanished, on the ground, let go,
  se cayó, se cayeron, desplome, desapareció, perforado, caer, caerse, cayéndose, caen, caída, colapsar, derrumbar, desplomar, destruir,
  destrozar, dañar, romper, rompieron, cerrar, bloquear, cortar, obstruir, obstruyendo, agrietar, cuartear, rajar, fisura, ceder,
  reventar, hundir, volar, arrancar, derribar, tumbar, tiró, partió, quebrar, vencer, arrasar, desprender, averiado, avería, falla,
  fallar, inhabilitado, inservible, fuera de servicio, vinieron abajo, viene abajo, viniendo abajo, se llevaron, en el suelo,
  por el suelo, hecho pedazos, clausurado, interrumpido, caído, cayó, cayeron, cae, cayendo, colapsó, colapsado, colapso, derrumbó,
  derrumbado, derrumbe, derrumbaron, desplomó, desplomado, destruido, destruyó, destrozado, dañado, daño, roto, rompió, rotura, ruptura,
  cerrado, cierre, cerraron, bloqueado, cortado, obstruido, agrietado, grieta, cedió, reventó, reventado, hundió, hundido, hundiendo,
  voló, arrancado, arrancó, se llevó, derribado, partido, vino abajo, no funciona, effondré, effondrée, effondrement, écroulé, détruit,
  détruite, endommagé, cassé, coupé, bloqué, bloquée, fermé, tombé, fissuré, kraze, tonbe, bloke, koupe, fann, come down, coming apart,
  gave in, imploded, gutted]

# Beside one of a kind's supplies, these say that it is wanted.
lack: ["no", need, needed, without, out of, lack, shortage, short of, low on, running low, run out, ran out, running out, lost, loss of,
  want, send, bring, request, require, asking for, looking for, waiting for, don't have, do not have, doesn't have, haven't, not have,
  not enough, not received, any, scarce, give us, sin, no hay, no tenemos, no tienen, no tengo, no more, zero, none left, in need of,
  desperate for, begging for, hasn't had, haven't had, haven't got, ain't got, ran low, needing, scarcity, insufficient, no ay,
  desabastecido, necesitar, faltar, acabar, agotar, urgen, ocupamos, requerir, requiere, requieren, solicitar, pedimos, piden, traigan,
  carecer, desabasto, desabastecimiento, no tiene, no quedan, no alcanza, nada de, no queda, ni, falta, faltan, necesita, necesitamos,
  necesito, necesitan, urge, escasez, acaba, acabó, acabando, manden, envíen, besoin, pas de, sans, manque, pénurie, bezwen, pa gen,
  pa genyen, pa jwenn, manke]

# These cancel the kind word that follows: "no injuries".
negations: ["no", not, nobody, no one, isn't, aren't, wasn't, without, sin, no hay, nadie, ningún, pas de, pa gen]

# Phrases whose words mean no kind.
neutral: [gas station, fire station, fire department, fire dept, fire truck, fire hydrant, fire house, fire escape, fire ant,
  medical center, medical centre, food bank, food court, flood insurance, flood zone, water park, dead end, calm down, slow down,
  sit down, hunker down, break in the, shelter in place, power back, power restored, power came back, lights back, lights came back,
  electricity back, electricity restored, water back on, water restored, road open, road reopened, bridge open, bridge reopened,
  fire drill, fire sale, food truck, food drive, power bank, power plant, power station, battery dead, shooting star, gas price,
  medical school, medical clinic, animal shelter, shelter open, refugio abierto, albergue abierto, abierto refugio, abierto albergue,
  volvió la luz, regresó la luz, llegó la luz, te llamas, me llamas, cuerpo de bomberos, planta eléctrica, centro médico,
  estación de bomberos, power coming back, power come back, has anyone seen dog, has anyone seen cat, anyone seen dog, anyone seen cat]

# These make what follows a location: the bridge in "fire near the bridge" is not the event.
near: [at, "on", in, near, nr, nearby, by, beside, behind, outside, around, along, across, past, under, over, opposite, toward, towards,
  onto, into, from, "off", down, next to, close to, in front of, corner of, x, pasando, altura de, a la altura de, a espaldas de,
  a la espalda de, atrás de, afuera de, en, cerca, junto, frente, enfrente, detrás, sobre, bajo, por, hacia, desde, al lado, près, dans,
  sur, devant, nan, bò, devan, sou, adjacent to, across from, just beyond, a un lado de, alrededor de, a la vuelta de]

# These may come between the words of a phrase, so that "power out" is also
# "power is still out".
fillers: [the, a, an, my, our, his, her, their, its, your, is, are, was, were, has, have, had, been, be, being, get, gets, getting, got, keep,
  keeps, still, just, now, already, all, so, very, really, completely, totally, almost, nearly, badly, quickly, literally, some, even,
  el, la, los, las, un, una, mi, mis, su, sus, nuestro, se, nos, me, le, les, lo, es, está, están, estaba, estamos, ha, han, sigue, siguen,
  quedó, ya, aún, todavía, muy, mucho, todo, casi, totalmente, completamente]

# A lone name after one of these is the storm's, which reports from everywhere share.
storms: [hurricane, storm, cyclone, typhoon, huracán, tormenta, ciclón, ouragan, siklòn]

# These are split off the start or end of a hashtag: "#prayforpelican".
slogans: [help, save, pray, prayfor, prayersfor, sos, strong, alert, urgent, update, relief, emergency, avoid, ayuda, fuerza, todospor, todoscon,
  auxilio, alerta, urgente, emergencia, resiste]

# A number before one of these is a count, not part of a name.
counted: [people, person, family, kid, child, children, adult, senior, resident, neighbor, neighbour, man, men, woman, women, victim,
  house, home, car, vehicle, truck, dead, injured, hurt, missing, feet, foot, ft, inch, meter, metre, mile, km, block, minute, min, hour,
  hr, day, week, year, am, pm, percent, more, of, times, persona, floor, story, stories, time, night, guy, baby, lane, tree, patient,
  body, bodies, trapped, other, ppl, hundred, thousand, piso, vez, veces, noche, semana, año, mes, pie, pulgada, kilómetro, vecino,
  adulto, hombre, mujer, auto, árbol, atrapado, mil, familia, niño, herido, muerto, casa, carro, metro, cuadra, minuto, hora, día,
  personne, moun]

# Sorts of place. Names are compared after each word is replaced by its name
# here, so "puente Pelícano" is "Pelican Bridge". extent_m is how far such a place
# reaches from its point in the gazetteer; leave it out for a compact one.
facilities:
  - {name: bridge, words: [puente, pte, pont, brdg, bdg, br, brg, drawbridge, footbridge]}
  - {name: overpass, words: [viaduct, viaducto, flyover]}
  - {name: underpass}
  - {name: tunnel, words: [túnel]}
  - {name: crossing, words: [cruce, junction, intersection, xing]}
  - {name: circle, words: [roundabout, glorieta, rotonda]}
  - {name: exit, words: [salida]}
  - {name: causeway, words: [cswy, calzada], extent_m: 400}
  - {name: street, words: [st, str, calle, jirón, cll, rue, ri], extent_m: 400}
  - {name: avenue, words: [ave, av, avn, avenida, avda], extent_m: 400}
  - {name: road, words: [rd, camino, chemin], extent_m: 650}
  - {name: boulevard, words: [blvd, bulevar, bvd], extent_m: 650}
  - {name: lane, words: [ln, alley, callejón, pasaje, psje, andador, ruelle, impasse], extent_m: 250}
  - {name: drive, words: [dr, paseo], extent_m: 400}
  - {name: court, words: [ct]}
  - {name: trail, words: [sendero], extent_m: 650}
  - {name: parkway, words: [pkwy], extent_m: 1000}
  - {name: route, words: [highway, hwy, rte, freeway, fwy, interstate, expressway, ruta, carretera, ctra, carr, autovía, autopista, wout], extent_m: 2000}
  - {name: school, words: [elementary, elem, sch, schl, academy, esc, liceo, escuela, colegio, primaria, secundaria, école, lycée, lekòl]}
  - {name: university, words: [college, univ, campus, universidad, université], extent_m: 300}
  - {name: hospital, words: [hosp, sanatorio, hôpital, lopital]}
  - {name: clinic, words: [clínica, posta, ambulatorio, dispensario, clinique, klinik]}
  - {name: pharmacy, words: [farmacia, drugstore]}
  - {name: church, words: [chapel, cathedral, iglesia, capilla, catedral, parroquia, église, legliz]}
  - {name: temple, words: [templo, mosque, synagogue]}
  - {name: market, words: [mkt, supermarket, grocery, mercado, supermercado, marché, mache]}
  - {name: store, words: [shop, tienda]}
  - {name: mall}
  - {name: hotel, words: [motel, inn, hostal, posada]}
  - {name: apartments, words: [apartment, departamentos, apts, apt, apartamentos, condos]}
  - {name: building, words: [bldg, edificio]}
  - {name: tower, words: [twr, torre]}
  - {name: hall, words: [ayuntamiento]}
  - {name: center, words: [centre, ctr, centro]}
  - {name: library, words: [biblioteca]}
  - {name: stadium, words: [estadio, stade, arena]}
  - {name: gym, words: [gimnasio]}
  - {name: shelter, words: [refugio, albergue]}
  - {name: camp, words: [campamento]}
  - {name: station, words: [stn, estación, gare]}
  - {name: substation, words: [subestación]}
  - {name: terminal}
  - {name: airport, words: [aeropuerto, aéroport], extent_m: 1000}
  - {name: plant, words: [factory, planta, fábrica, usine]}
  - {name: refinery, words: [refinería], extent_m: 400}
  - {name: shipyard, words: [astillero], extent_m: 300}
  - {name: mill, words: [molino]}
  - {name: warehouse, words: [depot, almacén, bodega, depósito]}
  - {name: farm, words: [ranch, granja, rancho, finca], extent_m: 400}
  - {name: cemetery, words: [cementerio, camposanto, cimetière]}
  - {name: park, words: [pk, prk, parque, parc], extent_m: 250}
  - {name: square, words: [sq, plaza]}
  - {name: pier, words: [dock, wharf, muelle, embarcadero]}
  - {name: marina}
  - {name: landing, words: [lndg, desembarcadero, atracadero]}
  - {name: ferry, words: [transbordador]}
  - {name: lighthouse, words: [faro]}
  - {name: harbor, words: [harbour], extent_m: 500}
  - {name: levee, words: [dike, dyke, dique, digue], extent_m: 400}
  - {name: seawall, words: [malecón], extent_m: 400}
  - {name: dam, words: [presa, represa]}
  - {name: floodgate, words: [compuerta]}
  - {name: canal, words: [caño, acequia], extent_m: 1000}
  - {name: creek, words: [crk, arroyo, quebrada, riachuelo], extent_m: 1000}
  - {name: bayou, words: [estero], extent_m: 1500}
  - {name: river, words: [río, rivière], extent_m: 2500}
  - {name: lake, words: [lk, lagoon, lago, laguna, lac], extent_m: 1500}
  - {name: bay, words: [bahía], extent_m: 1500}
  - {name: beach, words: [playa], extent_m: 1000}
  - {name: island, words: [isle, isla, isleta], extent_m: 1500}
  - {name: point, words: [pt, punta, pointe], extent_m: 1000}
  - {name: hill, words: [loma, colina, cerro], extent_m: 650}
  - {name: heights, words: [hts, alturas], extent_m: 650}
  - {name: port, words: [puerto], extent_m: 1500}
  - {name: town, words: [city, village, ciudad, pueblo, villa, ville, cité], extent_m: 2000}
  - {name: district, words: [neighborhood, neighbourhood, barrio, colonia, col, urbanización, urb, fraccionamiento, reparto, vecindario, distrito, quartier], extent_m: 1000}
  - {name: county, words: [parish, condado], extent_m: 15000}
  - {name: ward, words: [precinct], extent_m: 1000}
  - {name: zone, words: [zona, sector], extent_m: 1000}
  - {name: site, words: [sitio]}
  - {name: gate}
  - {name: terrace, words: [terraza], extent_m: 400}
  - {name: estates, words: [subdivision, residencial], extent_m: 650}
  - {name: cove, words: [caleta, ensenada], extent_m: 650}
  - {name: inlet, extent_m: 1000}
  - {name: cape, words: [cabo], extent_m: 1000}
  - {name: pond, words: [estanque], extent_m: 250}
  - {name: reservoir, words: [embalse], extent_m: 1500}
  - {name: boardwalk, extent_m: 400}
  - {name: lock, words: [esclusa]}
  - {name: cannery, words: [enlatadora, conservera]}
  - {name: bakery, words: [panadería]}
  - {name: theater, words: [theatre, cinema, teatro, cine]}
  - {name: museum, words: [museo]}
  - {name: courthouse, words: [juzgado]}
  - {name: ridge, extent_m: 650}
  - {name: grove, words: [arboleda], extent_m: 400}
  - {name: hollow, words: [hondonada], extent_m: 400}
  - {name: bend, words: [recodo], extent_m: 400}
  - {name: shore, words: [orilla], extent_m: 650}
  - {name: quay}
  - {name: jetty}
  - {name: manor}
  - {name: quarry, words: [cantera], extent_m: 300}
  - {name: interchange, words: [distribuidor]}
  - {name: bypass, words: [libramiento], extent_m: 1000}

# Plain words that names are translated by. One that is also a facility, like
# "st", is read as a modifier when it comes before a name.
modifiers:
  - {name: north, words: [norte, nord]}
  - {name: south, words: [sud, sur]}
  - {name: east, words: [oriente]}
  - {name: west, words: [oeste, poniente, ouest]}
  - {name: northeast, words: [noreste]}
  - {name: northwest, words: [nw, noroeste]}
  - {name: southeast, words: [sureste]}
  - {name: southwest, words: [sw, suroeste]}
  - {name: old, words: [viejo, antiguo, vieux, ol, ole]}
  - {name: new, words: [nuevo, nouveau]}
  - {name: big, words: [grand, grande, gran]}
  - {name: little, words: [lil, pequeño, chico, petit]}
  - {name: upper, words: [superior]}
  - {name: lower, words: [inferior]}
  - {name: inner, words: [interior]}
  - {name: outer, words: [exterior]}
  - {name: long, words: [largo]}
  - {name: high, words: [alto]}
  - {name: wide, words: [ancho]}
  - {name: narrow, words: [angosto, estrecho]}
  - {name: main, words: [principal]}
  - {name: red, words: [rojo, rouge]}
  - {name: blue, words: [azul, bleu]}
  - {name: green, words: [verde]}
  - {name: white, words: [blanco]}
  - {name: black, words: [negro]}
  - {name: yellow, words: [amarillo]}
  - {name: gray, words: [grey, gris]}
  - {name: pink, words: [rosado]}
  - {name: saint, words: [st, ste, sta, sto, holy, san, santa, santo, sainte]}
  - {name: mount, words: [mt, monte]}
  - {name: fort, words: [ft, fortín]}
  - {name: "1", words: [first, primero, primer]}
  - {name: "2", words: [second, two, segundo, dos]}
  - {name: "3", words: [third, three, tres, tercero, tercer]}
  - {name: "4", words: [fourth, four, cuatro, cuarto]}
  - {name: "5", words: [fifth, five, cinco, quinto]}
  - {name: "6", words: [sixth, six, seis, sexto]}
  - {name: "7", words: [seventh, seven, siete, séptimo]}
  - {name: "8", words: [eighth, eight, ocho, octavo]}
  - {name: "9", words: [ninth, nine, nueve, noveno]}
  - {name: "10", words: [tenth, ten, diez, décimo]}
  - {name: "11", words: [eleventh, eleven, undécimo]}
  - {name: "12", words: [twelfth, twelve, doce, duodécimo]}
  - {name: "13", words: [thirteenth, thirteen, trece]}
  - {name: "14", words: [fourteenth, fourteen, catorce]}
  - {name: "15", words: [fifteenth, fifteen, quince]}
  - {name: "16", words: [sixteenth, sixteen, dieciséis]}
  - {name: "17", words: [seventeenth, seventeen, diecisiete]}
  - {name: "18", words: [eighteenth, eighteen, dieciocho]}
  - {name: "19", words: [nineteenth, nineteen, diecinueve]}
  - {name: "20", words: [twentieth, twenty, veinte]}

# Nouns and given names that names are translated by: "calle Pino" is "Pine Street".
translations:
  - {name: oak, words: [roble, encino, encina]}
  - {name: pine, words: [pino, pinar]}
  - {name: cypress, words: [ciprés]}
  - {name: cedar, words: [cedro]}
  - {name: willow, words: [sauce]}
  - {name: palm, words: [palma, palmera]}
  - {name: elm, words: [olmo]}
  - {name: maple, words: [arce]}
  - {name: poplar, words: [álamo, cottonwood]}
  - {name: walnut, words: [nogal]}
  - {name: birch, words: [abedul]}
  - {name: magnolia}
  - {name: mangrove, words: [mangle, manglar]}
  - {name: palmetto, words: [palmito]}
  - {name: juniper, words: [enebro]}
  - {name: sycamore, words: [sicomoro]}
  - {name: olive, words: [olivo]}
  - {name: almond, words: [almendro]}
  - {name: cherry, words: [cerezo]}
  - {name: peach, words: [durazno]}
  - {name: apple, words: [manzano]}
  - {name: orange, words: [naranja, naranjo]}
  - {name: lemon, words: [limón]}
  - {name: coconut, words: [coco]}
  - {name: fig, words: [higuera]}
  - {name: rose, words: [rosa]}
  - {name: lily, words: [lirio]}
  - {name: jasmine, words: [jazmín]}
  - {name: oleander, words: [adelfa]}
  - {name: sunflower, words: [girasol]}
  - {name: flower, words: [flor]}
  - {name: moss, words: [musgo]}
  - {name: reed, words: [junco, carrizo]}
  - {name: cane, words: [caña]}
  - {name: sugar, words: [azúcar]}
  - {name: cotton, words: [algodón]}
  - {name: coffee, words: [café]}
  - {name: pelican, words: [pelícano]}
  - {name: heron, words: [garza]}
  - {name: egret, words: [garceta]}
  - {name: gull, words: [gaviota, seagull]}
  - {name: eagle, words: [águila]}
  - {name: hawk, words: [halcón, gavilán]}
  - {name: dove, words: [paloma]}
  - {name: crane, words: [grulla]}
  - {name: swan, words: [cisne]}
  - {name: duck, words: [pato]}
  - {name: owl, words: [búho, lechuza]}
  - {name: crow, words: [cuervo]}
  - {name: parrot, words: [loro]}
  - {name: flamingo, words: [flamenco]}
  - {name: cardinal, words: [cardenal]}
  - {name: sparrow, words: [gorrión]}
  - {name: rooster, words: [gallo]}
  - {name: turtle, words: [tortuga]}
  - {name: dolphin, words: [delfín]}
  - {name: shark, words: [tiburón]}
  - {name: whale, words: [ballena]}
  - {name: manatee, words: [manatí]}
  - {name: crab, words: [cangrejo, jaiba]}
  - {name: shrimp, words: [camarón]}
  - {name: oyster, words: [ostra, ostión]}
  - {name: clam, words: [almeja]}
  - {name: lobster, words: [langosta]}
  - {name: fish, words: [pez, pescado]}
  - {name: catfish, words: [bagre]}
  - {name: snapper, words: [pargo]}
  - {name: tarpon, words: [sábalo]}
  - {name: trout, words: [trucha]}
  - {name: alligator, words: [caimán, gator, lagarto]}
  - {name: otter, words: [nutria]}
  - {name: deer, words: [venado, ciervo]}
  - {name: bear, words: [oso]}
  - {name: wolf, words: [lobo]}
  - {name: fox, words: [zorro]}
  - {name: lion, words: [león]}
  - {name: tiger, words: [tigre]}
  - {name: bull, words: [toro]}
  - {name: horse, words: [caballo]}
  - {name: rabbit, words: [conejo]}
  - {name: frog, words: [rana]}
  - {name: butterfly, words: [mariposa]}
  - {name: shell, words: [concha]}
  - {name: pearl, words: [perla]}
  - {name: anchor, words: [ancla]}
  - {name: sail, words: [vela]}
  - {name: compass, words: [brújula]}
  - {name: sand}
  - {name: dune, words: [duna]}
  - {name: salt}
  - {name: stone, words: [piedra]}
  - {name: rock, words: [roca]}
  - {name: iron, words: [hierro, fierro]}
  - {name: steel, words: [acero]}
  - {name: copper, words: [cobre]}
  - {name: silver, words: [plata]}
  - {name: gold, words: [oro, golden, dorado]}
  - {name: brick, words: [ladrillo]}
  - {name: wood, words: [madera, wooden]}
  - {name: sun, words: [sol]}
  - {name: moon, words: [luna]}
  - {name: star, words: [estrella]}
  - {name: sunset, words: [ocaso, atardecer]}
  - {name: sunrise, words: [amanecer]}
  - {name: breeze, words: [brisa]}
  - {name: rainbow, words: [arcoiris]}
  - {name: sea, words: [mar]}
  - {name: ocean, words: [océano]}
  - {name: gulf, words: [golfo]}
  - {name: coast, words: [costa, coastal, costero]}
  - {name: wave, words: [ola]}
  - {name: reef, words: [arrecife]}
  - {name: marsh, words: [marisma]}
  - {name: swamp, words: [pantano, ciénaga]}
  - {name: meadow, words: [prado, pradera]}
  - {name: forest, words: [bosque]}
  - {name: valley, words: [valle]}
  - {name: mountain, words: [montaña]}
  - {name: garden, words: [jardín]}
  - {name: orchard, words: [huerto]}
  - {name: fountain, words: [fuente]}
  - {name: bell, words: [campana]}
  - {name: clock, words: [reloj]}
  - {name: castle, words: [castillo]}
  - {name: cross, words: [cruz]}
  - {name: crown, words: [corona]}
  - {name: king, words: [rey]}
  - {name: queen, words: [reina]}
  - {name: prince, words: [príncipe]}
  - {name: bishop, words: [obispo]}
  - {name: captain, words: [capitán]}
  - {name: admiral, words: [almirante]}
  - {name: sailor, words: [marinero]}
  - {name: fisherman, words: [pescador, fishermen]}
  - {name: pirate, words: [pirata]}
  - {name: devil, words: [diablo]}
  - {name: veteran, words: [veterano]}
  - {name: hero, words: [héroe]}
  - {name: mission, words: [misión]}
  - {name: hope, words: [esperanza]}
  - {name: peace, words: [paz]}
  - {name: liberty, words: [libertad, freedom]}
  - {name: victory, words: [victoria]}
  - {name: independence, words: [independencia]}
  - {name: mercy, words: [merced, misericordia]}
  - {name: grace, words: [gracia]}
  - {name: charity, words: [caridad]}
  - {name: trinity, words: [trinidad]}
  - {name: paradise, words: [paraíso]}
  - {name: progress, words: [progreso]}
  - {name: commerce, words: [comercio]}
  - {name: railroad, words: [ferrocarril, railway]}
  - {name: lady, words: [señora]}
  - {name: heart, words: [corazón]}
  - {name: sacred, words: [sagrado]}
  - {name: baptist, words: [bautista]}
  - {name: methodist, words: [metodista]}
  - {name: rusty, words: [oxidado]}
  - {name: crooked, words: [torcido, chueco]}
  - {name: hidden, words: [escondido]}
  - {name: twin, words: [gemelo]}
  - {name: royal}
  - {name: mary, words: [maría, marys]}
  - {name: joseph, words: [josé]}
  - {name: john, words: [juan]}
  - {name: peter, words: [pedro]}
  - {name: paul, words: [pablo]}
  - {name: james, words: [santiago]}
  - {name: michael, words: [miguel]}
  - {name: anthony, words: [antonio]}
  - {name: francis, words: [francisco]}
  - {name: ann, words: [ana, anne]}
  - {name: lucy, words: [lucía]}
  - {name: thomas, words: [tomás]}
  - {name: luke, words: [lucas]}
  - {name: mark, words: [marcos]}
  - {name: matthew, words: [mateo]}
  - {name: andrew, words: [andrés]}
  - {name: philip, words: [felipe]}
  - {name: george, words: [jorge]}
  - {name: charles, words: [carlos]}
  - {name: louis, words: [luis]}
  - {name: vincent, words: [vicente]}
  - {name: catherine, words: [catalina]}
  - {name: helen, words: [elena]}
  - {name: theresa, words: [teresa]}
  - {name: clare, words: [clara]}
  - {name: lawrence, words: [lorenzo]}
  - {name: stephen, words: [esteban]}
  - {name: raphael, words: [rafael]}
  - {name: augustine, words: [agustín]}
  - {name: christopher, words: [cristóbal]}
  - {name: jude, words: [judas]}
  - {name: columbus, words: [colón]}

# These may stand inside a name and add nothing to it: "Puente de la Cruz".
links: [the, of, and, de, del, el, la, los, las, "y", con, esquina, esq, intersección, le, les, du, des, au, aux, et, l, d]

# These are never part of a name, unless capitalised in the middle of one.
stop: [a, nearest, closest, about, above, after, again, against, ago, ahead, all, almost, alone, already, also, although, always, am, among, an, another,
  anybody, anymore, anyone, anything, anyway, anywhere, apparently, are, as, away, back, be, because, been, before, being, below, between,
  beyond, both, but, can, can't, cannot, could, couldn't, did, didn't, do, does, doesn't, doing, done, don't, due, during, each, either,
  else, enough, entire, even, ever, every, everybody, everyone, everything, everywhere, few, for, further, had, has, hasn't, have, he, he's,
  her, here, here's, him, his, how, however, i, i'd, i'll, i'm, i've, if, inside, instead, is, it, it's, itself, just, least, less, let,
  like, lot, many, may, maybe, me, might, mine, more, most, much, must, my, myself, nearly, neither, never, next, none, nor, nothing, now, nowhere,
  often, once, one, only, or, other, our, out, own, per, quite, rather, really, same, several, shall, she, she's, should, since, so, some,
  somebody, someone, something, somewhere, soon, still, such, than, that, that's, their, them, then, there, there's, these, they, they're,
  this, those, though, through, thru, throughout, till, to, together, too, unless, until, up, upon, us, very, via, was, we, we're, we've, well,
  were, weren't, what, what's, when, where, whether, which, while, who, whole, whose, why, will, with, within, won't, would, yet, you,
  you're, your, dozen, hundred, thousand, couple, half,
  ain't, altogether, anyhow, besides, despite, elsewhere, except, former, hadn't, he'd, he'll, hence, herself, himself, how's, indeed,
  let's, meanwhile, moreover, otherwise, ours, ourselves, perhaps, plenty, she'll, shouldn't, somehow, sometimes, somewhat, that'll,
  theirs, themselves, therefore, they'd, they'll, they've, thus, underneath, unlike, various, we'd, whatever, whenever, where's, wherever,
  whoever, whom, who's, wouldn't, you'd, you'll, yours, yourself, yourselves, you've,
  # Verbs
  advise, affect, appear, arrive, ask, avoid, became, become, began, begin, believe, call, came, care, carry, cause, check, come, confirm,
  continue, cover, cry, die, donate, drove, driving, expect, feel, felt, find, follow, found, gave, get, getting, give, given, go, goes,
  going, gonna, got, gotta, happen, hear, heard, held, help, hit, hold, hurry, keep, kept, knew, know, known, leave, left, live, look, lose,
  made, make, mean, move, open, pass, pray, provide, pull, put, ran, reach, read, receive, remain, report, respond, return, rise, rising,
  run, running, said, sat, save, saw, say, scream, see, seem, seen, sent, share, show, sit, sitting, sleep, smell, sound, spread, stand,
  start, stay, stop, stopped, suffer, take, taken, talk, tell, think, thought, told, took, tried, try, turn, use, wait, walk, warn, watch,
  went, wish, work, worry, worried,
  accept, add, agree, allow, announce, appreciate, approach, assess, assist, attempt, await, beg, bet, bother, bought, brought, cancel,
  cancelled, caught, choose, collect, compare, complain, consider, contain, cope, count, create, deal, decide, declare, deliver, deploy,
  describe, deserve, discover, dispatch, distribute, doubt, enjoy, ensure, explain, fear, figure, finish, fled, flee, forget, forgot,
  forgotten, forward, gather, gotten, grab, guess, handle, hang, hate, hoping, ignore, imagine, improve, include, increase, inform,
  inspect, investigate, involve, join, kill, laugh, learn, listen, locate, manage, meant, meet, mention, met, miss, monitor, notice,
  notify, observe, occur, offer, organize, paid, panic, pick, prepare, prevent, promise, protect, push, realize, recommend, recover,
  refuse, relay, remember, remind, remove, reopen, repeat, replace, reply, repost, restore, retweet, seek, sell, serve, shake, shout,
  slept, sold, speak, spent, spoke, spotted, stood, struggle, suggest, suppose, survive, suspect, swear, teach, threaten, threw, throw,
  travel, understand, urge, verify, visit, wake, wanna, witness, woke, wonder, worsen, write, wrote, yell,
  # Alarm, chatter and time
  absolutely, actually, amp, afraid, alert, asap, assistance, attention, awful, bad, badly, breaking, careful, caution, completely, crazy, critical,
  currently, damn, danger, dangerous, definitely, desperate, disaster, emergency, enormous, extremely, fast, fine, fyi, giant, god, heads,
  heavy, hello, hey, hi, horrible, huge, hurricane, idk, immediate, immediately, important, info, information, insane, issue, latest,
  literally, lol, major, massive, minor, multiple, news, oh, ok, okay, omg, ongoing, partial, partially, please, plz, possible,
  possibly, prayer, pretty, probably, problem, quick, quickly, relief, reportedly, right, rt, safe, scared, scary, serious, seriously,
  severe, situation, smh, sorry, sos, storm, strong, sure, terrible, test, thank, thx, total, totally, tropical, typhoon, u, unable,
  unconfirmed, unknown, update, ur, urgent, urgently, warning, worse, worst, wow, wtf, y'all, yeah, "yes",
  afternoon, earlier, evening, late, later, morning, overnight, today, tomorrow, tonight, yesterday, minute, min, hour, hr, pm,
  monday, tuesday, wednesday, thursday, friday, saturday, sunday,
  people, ppl, person, folks, guy, aunt, uncle, cousin, coworker, boss, kid, child, children, family, neighbor, neighbour, resident, victim, photo, pic, picture, video,
  2day, 2nite, abt, additional, advice, advisory, affected, aftermath, amazing, amen, announcement, anxious, anyways, approx,
  approximately, asking, assessment, awesome, b4, barely, basically, bc, bless, blessing, bro, bruh, brutal, btw, bulletin, bye,
  catastrophe, catastrophic, category, certainly, chaos, chaotic, clearly, comin, concern, constantly, coordination, crap, crisis, cuz,
  cyclone, dang, dangerously, deadly, dear, desperately, devastated, devastating, devastation, difficult, directly, distribution, dm,
  donation, dreadful, dude, easily, entirely, especially, eta, etc, eventually, exactly, exhausted, extreme, eyewitness, finally, footage,
  forecast, fortunately, fr, freaking, frightened, frightening, fuck, fucking, fully, funny, fwd, geez, gettin, glad, goin, goodness,
  gosh, grateful, haha, hahaha, heartbreaking, heavily, hella, hlp, hmm, honestly, hopefully, horrific, hugs, ikr, imo, incredible,
  incredibly, jeez, kinda, landfall, lately, likely, lmao, lmk, logistics, luckily, maam, management, misc, miscellaneous, mostly, msg,
  nah, nasty, necessary, nervous, ngl, nightmare, nope, nothin, nuts, nvm, obviously, officially, omfg, oof, operations, pleas, pleez,
  plis, plss, plzz, preparedness, priority, properly, psa, rapidly, recent, recently, recovery, regarding, reminder, resources, responder,
  ridiculous, rn, rumor, rumour, sad, sadly, safely, services, severely, shit, shocking, significant, simply, slightly, slowly, somethin,
  srsly, steadily, stupid, sucks, suddenly, supposedly, surely, tbh, terribly, terrified, terrifying, thankful, thankfully, thanks, tho,
  thoughts, threat, tmrw, tonite, tragedy, tragic, truly, ty, ugh, um, unbelievable, unfortunately, unreal, unverified, usually, verified,
  vid, weird, whoa, widespread, woah, wth, yep, yikes, yup,
  attn, mandatory, overdue, sitrep,
  # Spanish
  acá, ahí, ahora, ahorita, al, algo, alguien, algún, alguno, allá, allí, ante, antes, aquí, así, aún, aunque, bastante, bien, cada, casi,
  como, contra, cual, cuando, dentro, después, donde, durante, e, ella, ellos, entre, era, es, esa, ese, eso,
  está, estaba, estamos, están, estar, este, esto, estoy, fue, fuera, fueron, ha, había, hace, hacer, han, hasta, hay, he, hemos, hoy, hubo,
  lo, luego, más, menos, mi, mis, mientras, mismo, mucho, muy, nada, nos, nosotros, nuestro, nunca, o, otro, para, pero, poco, porque, pues,
  que, quien, se, sea, según, ser, si, sido, siempre, sigue, siguen, sólo, somos, son, soy, su, sus, también, tampoco, tan, tanto, te,
  tenemos, tener, tengo, tiene, tienen, todavía, todo, tras, tu, un, una, uno, usted, va, vamos, van, varios, vez, ya, yo,
  afectado, atención, auxilio, aviso, avisen, ayer, anoche, ayuda, ayudar, ayuden, ayúdennos, alerta, completamente, confirmado,
  cuidado, dice, dicen, dios, emergencia, enorme, eviten, evitar, favor, fuerte, gente, gracias, grave, hola, hora, huracán, información,
  llamen, llega, llegar, llegó, mal, mañana, minuto, mío, niño, noche, noticia, ojo, parece, pasa, pasando, pasar, pasen, pasó, peligro,
  peligroso, peor, persona, familia, anciano, tío, primo, voluntario, fuerza, cruzar, llevar, poder, sale, podemos, porfa, pronto, puede, pueden, puedo, queda, quedó, rápido, reporta, reportan, reporte,
  sabe, salir, saliendo, situación, socorro, sube, subiendo, tarde, tormenta, totalmente, urgente, vecino, vengan, ve, veo, ver, vi, viene,
  abajo, acabo, actualización, actualmente, acudir, adelante, además, adentro, afuera, agradecer, aguantar, alrededor, ambos, andar,
  ánimo, apenas, apoyar, apoyo, aprox, aproximadamente, apúrense, aquel, aquella, arriba, asistencia, asustar, atender, atrás, aumentar,
  avisar, ayúdame, ayúdenme, ayúdenos, bendición, bendiciones, bendiga, caos, catástrofe, ciclón, comenzar, compartan, compartir,
  comunicar, confirmar, conmigo, conocer, continuar, creer, creo, cualquier, cuanto, cuidar, cuídense, dar, deber, debido, decir, dejar,
  demás, demasiado, desastre, desesperado, difícil, difundan, difundir, digan, dijeron, dijo, dio, distribución, dnd, donación, donar,
  empeorar, empezar, empieza, encima, encontrar, encuentra, encuentran, entonces, enviar, escuchar, espantoso, esperar, espero, estaban,
  estuvo, existir, feo, fin, fui, gravemente, gritar, haber, hablar, habrá, haciendo, haga, hagan, hago, haya, hecho, hicieron, hizo,
  horror, igual, importante, imposible, increíble, informar, informe, inmediatamente, inmediato, intentar, ir, jaja, jajaja, jajajaja,
  jamás, jeje, justo, k, lamentable, lejos, llamar, llorar, llover, llueve, lograr, madrugada, mandar, mantener, manténganse, mediante,
  miedo, mirar, mover, necesario, ninguna, ninguno, novedad, ocurrir, oigan, oír, ojalá, oración, orar, oye, oyen, pánico, parecer, pedir,
  pensar, permanecer, pide, pido, pls, podría, poner, porfavor, porfis, posible, pq, precaución, preguntar, preocupar, prisa,
  probablemente, pude, pudo, pueda, puso, q, quedar, quiere, quieren, quiero, quizá, quizás, realmente, recibir, recién, regresar,
  reportar, rezar, saber, sacar, salgan, saludos, seguimos, seguir, seguro, sentir, será, servicios, siendo, siento, sigo, suceder,
  sufrir, susto, tal, tamos, tb, tenía, terminar, tmb, tomar, traer, tragedia, tranquilo, tratar, tremendo, triste, tuvo, último,
  urgencia, urgentemente, usar, ustedes, vaya, vayan, vemos, ven, venir, verdad, viendo, vienen, vimos, vio, vivir, volver, voy, vuelve,
  wey, x, xfa, xfavor, xq,
  acercar, acérquense, agarrar, atentamente, atte, avanzar, ay, domicilio, mz, olvidar, oyó, prov, ref, referencia, varias,
  mala, temor,
  # French
  aide, aidez, aussi, avec, avoir, avons, beaucoup, bonjour, bonsoir, ce, ces, cette, chez, depuis, elle, est, été, être, fait, faire, ici,
  il, ils, j'ai, je, leur, ma, mais, merci, mes, moi, mon, ne, nos, notre, nous, ont, ou, par, pas, personne, peut, plaît, plus, pour, qui,
  rien, sa, secours, ses, sommes, sont, suis, svp, tous, tout, très, une, urgence, votre, vous,
  # Haitian Creole
  ak, anba, anpil, anyen, ap, bay, ban, di, ede, èd, fè, gen, genyen, jwenn, ka, kap, ki, konnen, kote, li, m, mèsi, moun, mwen, nou, pa,
  paske, pou, poko, rete, souple, ta, tanpri, timoun, toujou, vin, voye, w, yon, lang, language, locale, severity, sev, prio, urgency, sms,
  app, whatsapp, telegram, facebook, instagram, tweet, anonymous, anon, pending, medium, moderate, geo, gps, lat, lon, lng, coords,
  timestamp, idioma, gravedad, prioridad, abandon, abandoned, admit, alleged, allegedly, amid, anticipate, argue, arrange, assume, attend,
  avert, behave, belong, beware, brace, breathe, capture, claim, clarify, commence, comply, conclude, consist, convince, crawl, delay,
  demand, deny, depart, depend, deteriorate, determine, develop, direct, discuss, divert, drag, dig, dug, eat, ate, eaten, emerge, enable,
  encourage, endanger, escalate, estimate, exceed, exist, expand, extend, fetch, freeze, froze, frozen, gain, hide, hid, identify, impact,
  indicate, insist, intend, intensify, isolate, jump, kick, knock, lay, lead, led, lend, lie, lift, maintain, marked, occupy, operate, owe,
  participate, perform, persist, persuade, plead, postpone, predict, prefer, pretend, proceed, prove, pursue, raise, react, recall,
  recognize, reduce, refer, regret, reject, relate, release, relocate, rely, resolve, resume, retreat, reveal, roam, scatter, scramble,
  secure, seize, settle, shiver, shook, shown, slip, stall, stare, steer, strike, struck, submit, succeed, summon, surround, tackle, tend,
  trust, undergo, wander, warned, wear, wore, weep, withdraw, worsening, abruptly, accordingly, afterwards, alongside, approaching, awfully,
  briefly, carefully, closely, continuously, deeply, desperatly, equally, essentially, evidently, fairly, firsthand, frequently, generally,
  gradually, greatly, hardly, highly, increasingly, initially, instantly, largely, mainly, merely, momentarily, newly, normally, noticeably,
  partly, presently, previously, promptly, rarely, repeatedly, roughly, shortly, strongly, temporarily, thoroughly, unexpectedly, utterly,
  visibly, widely, acute, alarming, apparent, aware, countless, dire, exact, imminent, intense, numerous, obvious, okey, potential,
  probable, rapid, sudden, suspicious, tremendous, unclear, uncontrolled, unusual, utter, vulnerable, worrying, acercarse, acudan, advertir,
  alejarse, aléjense, amenazar, aparecer, apurar, asegurar, atiendan, bajar, buenas, buenos, cambiar, causar, comentar, confirman, contar,
  contestar, correr, cuenten, descontrolado, detener, empeora, entender, evacúen, extender, extiende, indicar, informan, informo, insistir,
  lamentablemente, mostrar, muestra, observar, ofrecer, parar, presentar, provocar, recomendar, recordar, registrar, reporto, responde,
  resultar, señores, sirve, soportar, suplicar, temer, tocar, trabajar, ubicado, vigilar, visitar,
  # The words of news posts
  january, february, september, october, november, december, enero, febrero, septiembre, octubre, noviembre, diciembre,
  year, gmt, utc, edt, cdt, mdt, pdt, cst, mst, pst, yahoo, youtube, nbc, cbs, msnbc, npr, nytimes, efe,
  afp, bbc, cnn, reuters, usgs, http, https, htt, hashtag, headline, viral, blog, richter, powerful, destructive, historic, raging, aerial,
  hundreds, dozens, thousands, million, containment, officials, rescuers, fundraiser, declaration, praying, miracle, acres, cifra, asciende,
  sacude, sacudió, sintió, grados, sobreviviente, impactante, nuevamente, actualidad, incluye, luto, milagro, titular]

# Everyday words. They may be part of a name, but are no name alone. A real word
# that is one letter from a kind word belongs here, so that it is not read as a typo.
plain: [tel, telf, tlf, tfno, mob, wsp, wpp,
  able, access, act, action, active, address, age, agency, aid, air, alarm, alive, amount, answer, area, arm, army, authority,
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
  wrong, yard, young,
  abuelo, acceso, aire, amigo, año, área, auto, bebé, bueno, cabeza, carro, caso, cielo, coche, comunidad, cosa, costa, cuadra, día, entrada,
  equipo, foto, frío, gobierno, grupo, hermano, hijo, hombre, infraestructura, suministro, lado, lleno, lluvia, lugar, madre, mamá, mano, mar, mayor, medio,
  mejor, metro, momento, mujer, mundo, nacional, nivel, nombre, número, olor, padre, país, papá, parte, paso, perro, piso, problema,
  puerta, punto, ruido, semana, servicio, sistema, suelo, tiempo, tierra, trabajo, vehículo, ventana, vida, viento,
  prolongé, prolongée, prolongación, enfant, famille, femme, gens, homme, jour, fanmi, pitit, zòn,
  actividad, activity, adult, adulto, aguacero, altura, animal, article, attack, autoridad, average, awake, background, basura,
  batería, bedtime, birthday, boyfriend, breakfast, bright, bunch, button, calm, camera, cantidad, cargar, cel, cena, chair, cheap,
  citizen, ciudadano, civil, clase, clima, closet, cocina, comment, common, complete, computer, condición, contacto, conversation, cost,
  couch, course, cuenta, curfew, customer, daily, date, dato, degree, desayuno, device, dinero, dinner, dirección, distance, document,
  downstairs, dream, employee, energy, estado, example, experience, extra, facility, feeling, file, form, forma, fridge,
  furniture, future, girlfriend, gust, habit, habitante, hallway, history, hogar, household, image, imagen, incidente, individual,
  insurance, interest, item, joven, kit, laptop, leader, lightning, link, lista, lucky, lunch, luz, machine, manera, media, meeting,
  mensaje, mes, mind, mitad, modo, mood, movie, municipio, music, oficial, option, organization, owner, page,
  paper, passenger, patio, period, personal, personnel, plastic, población, pobre, population, position, pregunta, present, previous,
  private, process, program, project, protección, quality, ráfaga, rainfall, rainy, range, rate, razón, record, regular, respuesta, resto,
  result, riesgo, role, sala, schedule, score, season, señal, sense, shape, shoe, similar, simple, song, sort, special, specific, speed,
  student, subject, table, teacher, temperature, thunder, tipo, tool, topic, trip, trueno, tv, ubicación, usual, value, version,
  víctima, voice, website, windy, youth,
  abierto, abuelito, alcalde, cargador, comadre, compadre, cuñado, flash, lote, prueba, raw, search, sobrino, spare, vacío, vidrio,
  # Near misses
  arching, blame, blaring, bleach, blending, bless, breeding, bride, burying, carp, cash, casually, concession, corps, deluxe, displayed,
  fame, fees, firing, hanger, hopeless, impossible, insured, lesson, looming, looping, looser, lumber, mediation, meditation, patrol,
  pinged, plea, racing, rooting, rubbed, rumble, sane, sealing, shouting, stamped, staring, starring, steaming, suck, tapped, thirty,
  transformed, transit, tripped, twisted, twitter,
  aliento, ambulante, atrasado, capa, cara, cheque, colega, comisión, coro, cómoda, edad, factura, fama, hervido, infierno, interno,
  méjico, ratón, tronado, variado, vuelo, vicinity, premises, surroundings, bystander, pedestrian, motorist, commuter, tourist, visitor,
  orphanage, hygiene, operational, sección, cercanías, alrededores, peatón, turista]
