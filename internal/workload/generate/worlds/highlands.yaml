# Narrow mountain valleys after an earthquake and heavy rain. Spanish first, then the English of
# visitors and aid workers. world.go explains the fields.
geography: {lat: -13.9, lon: -72.6, rows: 4, bearing_deg: 125, town_gap_m: 17000, town_radius_m: 3000, stretch: 2.2, listed: 0.45}
noise:
  second_language: 0.15
  no_pin: 0.21
  shelter_pin: 0.1
  placeholder_pin: 0.04
  home_pin: 0.05
  coarse_pin: 0.09
  accuracy_m: 32
  tower_gap_m: 2600
  no_accuracy: 0.35
  rounded: 0.12
  free: 0.12
  typo: 0.3
  no_accents: 0.7
  lower: 0.45
  upper: 0.2
  shorthand: 0.45
  tagged: 0.3
  hashtag: 0.15

towns: >-
  Huaynamarca | Chaquipampa | Villa Tunari Alta | Ocobaya | Santo Tomé de Lliclla | Pumacancha | Yanaurco | Tambillos |
  Quishuarani | Concepción del Valle | Rumichaka | Antabamba Chica | Collpani | Sayhuite | Marcapuquio | Llaqtapata

words: >-
  Quispe | Mamani | Condori | Huamán | Choque | Apaza | Yupanqui | Ticona | Cusi | Poma | Vilca | Sullca | Ccori | Huanca |
  Callañaupa | Chambi | Limachi | Nina | Paucar | Tito | Illapa | Inti | Killa | Wayra | Chaska | Sumaq | Kantuta | Qolqa |
  Amaru | Pachacútec | Atahualpa | Huáscar | Manco | Ollanta | Sinchi | Micaela | Bartolina | Grau | Bolognesi | Sucre |
  Ayacucho | Junín | Pichincha | Olaya | Melgar | Vallejo | Arguedas | Mariátegui | Garcilaso | Pumacahua | Unanue | Carrión |
  Cóndor/Condor | Vicuña | Alpaca | Guanaco | Puma | Vizcacha | Taruca | Colibrí/Hummingbird | Trucha/Trout | Perdiz/Partridge |
  Eucalipto/Eucalyptus | Molle | Queuña | Retama | Capulí | Aliso/Alder | Totora | Ichu | Quinua/Quinoa | Tara | Muña | Chachacomo |
  Carmen | Rosario | Asunción | Candelaria | Belén | Fátima | Lourdes | Merced | Dolores | Socorro | San Blas | San Isidro |
  San Roque | San Cristóbal | San Jerónimo | Santa Bárbara | Santa Clara | Santa Teresa | Cristo Rey | Tres Cruces/Three Crosses |
  Dos de Mayo | 28 de Julio | Primero de Abril | Progreso | Porvenir | Independencia | Bellavista | Miraflores | Buenaventura |
  Los Andes | Nevado | Cobre/Copper | Estaño | Piedra Blanca/White Stone | Agua Dulce | Ojo Azul | Peña Roja/Red Rock |
  Huancaro | Tankarpata | Saylla | Poroy | Chinchay | Lucre | Tipón | Zurite | Maras | Yucay | Lamay | Coya | Taray | Huaro |
  Urcos | Pitumarca | Tinta | Raqchi | Layo | Langui | Pomacanchi | Acopía | Sangarará | Paruro | Accha | Omacha | Colcha |
  Pillpinto | Rondocan | Ccatca | Ocongate | Marcapata | Challabamba | Huayllay | Pallca | Tocra | Sicaya | Chupaca | Ahuac

sites:
  bridge: "Puente */* Bridge | Puente Colgante */* Suspension Bridge | Pontón */* Footbridge"
  public: >-
    Colegio */* College | I.E. */* Primary | Capilla */* Chapel | Templo */* Temple | Coliseo */* Arena |
    Plazoleta */* Square | Local Comunal */* Hall
  shop: "Feria */* Fair | Grifo */* Fuel Stop | Hostal */* Hostel | Galería */* Arcade | Botica */* Chemist"
  homes: "Quinta */* Compound | Casona */* House | Conjunto */* Estate | Pabellón */* Block"
  care: "Posta */* Health Post | Policlínico */* Polyclinic | Hogar */* Care Home"
  works: "Mina */* Mine | Cantera */* Quarry | Molino */* Mill | Ladrillera */* Brickworks | Planta */* Plant"
  pass: "Curva */* Bend | Abra */* Pass | Túnel */* Tunnel | Desvío */* Turnoff | Paradero */* Stop"
  lake: "Laguna */Lake * | Represa */* Dam | Reservorio */* Reservoir"
  slope: "Cerro */* Hill | Ladera */* Slope | Mirador */* Lookout"
  sector: "Sector */* Sector | Comunidad */* Community | Anexo */* Hamlet | Urbanización */* Quarter"
  track: "Trocha */* Track | Vía */* Route | Ramal */* Spur"
  river: "Río */* River | Quebrada */* Ravine"

strangers: [[collapse, theft], [bridge, gas], [fire, water], [slide, sick], [river, fire], [cold, power]]

kinds:
  - name: slide
    family: route
    related: road
    forms: {point: pass | slope, long: track | river, moving: river}
    say:
      - huaico | deslizamiento | se vino el cerro | alud de lodo y piedras | bajó el huayco | siguen cayendo rocas | avalancha de barro | se deslizó la ladera
      - landslide | mudslide | the hillside let go | rockfall | a wall of mud came down | boulders still tumbling
    tags: [huaico | deslizamiento | derrumbes, landslide | slide]
  - name: road
    family: route
    forms: {point: pass, long: track}
    say:
      - vía interrumpida | no hay pase | pista bloqueada | carros varados, no avanza nada | tránsito cortado | la carretera desapareció | quedamos incomunicados por tierra
      - route cut | no vehicles getting past | road buried | lorries backed up, road shut | the way is obstructed
    free:
      - las combis se regresan desde la curva | ni las motos logran seguir
      - the minibuses are all turning back | not even motorbikes get past
    over:
      - ya hay pase normal | la pista ya fue limpiada
      - the road is passable again | traffic is getting through
    tags: [vías | tránsito | carretera, access | roads]
  - name: bridge
    family: route
    related: road
    forms: {point: bridge}
    say:
      - colapsó el puente | el puente cedió | puente partido en dos | se soltaron los cables del puente | ya no hay puente | puente en el río
      - bridge has fallen | bridge snapped | the crossing is destroyed | bridge lying in the river
    free:
      - el tablero amaneció en el cauce | solo cuelgan los cables
      - the deck is lying in the gorge | only the anchors are left
    over:
      - el puente sigue operativo | el puente no sufrió nada
      - the bridge is undamaged | the bridge is in use
    tags: [puentes | vías, bridges | access]
  - name: collapse
    family: rescue
    related: buried
    household: true
    forms: {point: homes | public | shop, wide: sector}
    say:
      - se desplomó todo | paredes de adobe caídas | colapsó la construcción | quedó en ruinas | techo hundido y muros abajo | todo derrumbado | se vino abajo con el sismo
      - walls have come down | flattened by the quake | reduced to ruins | adobe collapsed | caved in completely
    free:
      - los adobes quedaron regados por el suelo | no quedó ni una pared parada
      - the adobe has gone back to dust | not a wall is upright
    over:
      - las viviendas resistieron | ninguna casa se ha caído
      - the houses stood up to it | no buildings fell
    tags: [viviendas | colapso | daño estructural, structural | collapsed]
  - name: buried
    family: rescue
    household: true
    forms: {point: homes | works | public}
    say:
      - personas sepultadas | se oyen gritos bajo los escombros | hay gente enterrada | atrapados adentro | faltan rescatistas y palas | no logramos sacarlos
      - people buried | voices under the rubble | pinned under beams | search and rescue needed | we cannot dig them out
    tags: [rescate | sepultados, SAR | rescue]
  - name: hurt
    family: rescue
    household: true
    forms: {point: care | public}
    say:
      - heridos graves | fracturas y no hay doctor | urge ambulancia | se desangra, falta atención | sin medicinas ni camillas | lesionados esperando evacuación
      - serious casualties | broken bones and no doctor | medevac required | wounded waiting for treatment
    tags: [salud | heridos, health | casualties]
  - name: sick
    family: sickness
    household: true
    forms: {point: public | care}
    say:
      - brote de diarrea | enfermos con fiebre y vómitos | parece cólera | wawas con neumonía | contagio de fiebre
      - diarrhoea outbreak | fever and vomiting spreading | suspected cholera | children ill with pneumonia
    tags: [enfermedad | brote, outbreak | disease]
  - name: river
    family: water
    forms: {point: homes | public, long: river, wide: sector}
    say:
      - se desbordó el río | crecida muy fuerte | el río se salió | aniego por todas partes | chacras y casas inundadas | la riada entró
      - river burst its banks | flash flood | floodwater everywhere | homes inundated
    tags: [desborde | inundaciones, floods | river]
  - name: dam
    family: water
    related: river
    forms: {point: lake}
    say:
      - la represa está rajada | filtración en el dique | el embalse va a reventar | rebalsa la presa
      - dam is cracked | dam wall leaking | the reservoir is about to fail
    tags: [represa | dique, dam]
  - name: fire
    family: burning
    forms: {point: shop | homes | works, moving: slope}
    say:
      - arde todo | candela fuerte | incendio sin control | se prendió fuego | humareda y llamaradas | quemándose, no llegan bomberos
      - ablaze | fire out of hand | thick smoke, it is alight | burning fiercely
    free:
      - el ichu está prendido hasta la cumbre | las chispas llegan a los techos
      - the grass is alight to the ridge | sparks are reaching the thatch
    over:
      - el fuego ya fue sofocado | no hay tal incendio
      - the fire has been beaten out | there is no fire
    tags: [incendios | bomberos, fires]
  - name: gas
    family: burning
    related: fire
    forms: {point: shop | works}
    say:
      - balones de gas con fuga | olor fuerte a gas | escapa GLP | cisterna de gas perforada
      - gas cylinders leaking | LPG escaping | reeks of gas
    tags: [gas | GLP, gas | LPG]
  - name: power
    family: power
    household: true
    forms: {point: care | works, wide: sector}
    say:
      - corte de energía | sin fluido eléctrico | a oscuras desde el sismo | torre de alta tensión caída | no hay corriente
      - power cut | mains electricity off | pylon down | no power since the quake
    tags: [energía | servicios, electricity]
  - name: water
    family: supply
    household: true
    related: food
    forms: {point: public | homes, wide: sector}
    say:
      - sin agua para tomar | matriz de agua rota, caños secos | urge cisterna de agua | el agua sale turbia, tenemos sed | desabastecidos de agua
      - no safe water | water main broken, taps dry | water tanker needed | nothing fit to drink
    free:
      - los caños no botan nada | el puquio se secó y los baldes están vacíos
      - the standpipes give nothing | the spring has stopped and the buckets are empty
    over:
      - ya repusieron el agua | la cisterna ya nos abasteció
      - water supply is restored | the tanker has filled every drum
    tags: [agua | saneamiento, WASH | water]
  - name: food
    family: supply
    household: true
    forms: {point: public | homes}
    say:
      - sin víveres | la olla común se quedó vacía | pasando hambre | no llegan alimentos
      - rations finished | going hungry | food has not arrived
    free:
      - las ollas están vacías desde el lunes | solo queda un puñado de mote
      - the pots have been empty since Monday | one handful of corn is left
    over:
      - ya recibimos los víveres | alimentos hay suficientes
      - rations have been delivered | there is enough food
    tags: [alimentos | víveres, food]
  - name: cold
    family: supply
    household: true
    forms: {point: public | homes}
    say:
      - durmiendo a la intemperie | faltan carpas y frazadas | damnificados sin abrigo en la helada | sin dónde dormir
      - sleeping in the open | tents and blankets needed | homeless and freezing
    tags: [albergue | abrigo, shelter | NFI]
  - name: theft
    family: order
    forms: {point: shop}
    say:
      - están saqueando | rateros llevándose todo | asalto, no hay policía | turba robando mercadería
      - being looted | thieves carrying everything off | mob raiding the stalls
    tags: [robos | seguridad, security]
  - name: tailings
    family: tailings
    novel: true
    forms: {point: works}
    say:
      - relave escurriendo | la relavera bota lama ploma | relaves saliendo de la poza
      - tailings oozing out | grey slurry from the tailings pond
    tags: [relaves, tailings]
  - name: cablecar
    family: cablecar
    novel: true
    forms: {point: slope}
    say:
      - teleférico detenido | cabinas del teleférico colgando | el teleférico no se mueve, cabinas llenas
      - cable car stalled | gondolas hanging mid-air | cable car cabins swaying
    tags: [teleférico, cablecar]
  - name: geyser
    family: geyser
    novel: true
    forms: {point: public | slope}
    say:
      - brotó un géiser | chorro hirviente sale del suelo | fumarola nueva con azufre | géiser botando vapor
      - a geyser has opened | scalding jet from the ground | new steam vent, sulphur
    tags: [géiser, geyser]
  - name: dynamite
    family: dynamite
    novel: true
    forms: {point: works | pass}
    say:
      - cartuchos de dinamita regados | polvorín abierto | dinamita y fulminantes tirados
      - sticks of dynamite scattered | detonators and dynamite lying about
    tags: [dinamita, dynamite]
  - name: dogs
    family: dogs
    novel: true
    forms: {point: shop | public}
    say:
      - jauría mordiendo a la gente | perros bravos en manada | otra vez la jauría de perros
      - pack of feral dogs | stray dogs biting passers-by
    tags: [jauría, dogs]
  - name: bells
    family: bells
    novel: true
    forms: {point: public}
    say:
      - campanario ladeado | la campana pende de un hilo | el campanario se mece
      - belfry tilting | the great bell is hanging by a thread
    tags: [campanario, belfry]

shorthand: >-
  que|k | por|x | de|d | para|pa | por favor|xfa | también|tb | Puente|Pte. | Colegio|Col. | Comunidad|C.C. | Urbanización|Urb. |
  jirón|jr | pasaje|psje | hay|ay | está|sta | personas|pers | approximately|approx | near|nr

speech:
  - named: >-
      {place} {what} {plea} | {greeting} les informo que en {place} {what} | {what} altura de {place} | ref. {place}, {what} |
      {what} a la espalda de {place} {plea} | {greeting} {what} frente a {place}. {signature} | reporto {what}, lugar {place} |
      {place}... {what}... {plea} | por {place} {what} dicen los vecinos | {what} // {place} | pasando {place} {what}
    unnamed: "{what} {plea} | acá {what} | {greeting} {what} | {what}!!! | {what}. {signature} | por esta zona {what}"
    vague: "apoyo para {place} {plea} | terrible lo de {place} | autoridades acérquense a {place}"
    intown: "distrito de {town} | , {town} | zona {town} | prov. {town}"
    greeting: buenas tardes | señores | hermanos | atención | señor alcalde | alerta | vecinos
    plea: >-
      apoyo por favor | que venga defensa civil | nos tienen olvidados | difundan | es urgente | ya van {few} horas |
      también hay wawas | nadie responde | siguen las réplicas | por caridad
    signature: "atte. la directiva | soy el teniente gobernador | cel 9{number}{number} | ronda campesina | gracias"
    kin: mamita | papá | abuelito | cuñada | comadre | sobrino
    household: >-
      {place} {what} {plea} | en mi vivienda {what} | familia de {few} personas {what}, {place} | {what} {plea} |
      {greeting} donde mi {kin} {what}, {place} | {what} en mi domicilio {place} {town}
    address: "{street} {word} {number} | {street} {word} s-n | Mz {few} lote {few} {word}"
    street: jirón | pasaje | prolongación
    corner: "{street} {word} cruce con {place} | cuadra {few} de {street} {word} | {word} intersección {place}"
    chatter: >-
      todos sanos por acá | hola | alguien sabe si habrá clases | bendiciones para {town} | dónde empadronan para el bono |
      sintieron la réplica? | busco a mi {kin}, no contesta | hay combi a {town}? | mañana atiende {place}? | probando probando |
      vendo papa y chuño | qué susto el temblor | gracias a los bomberos y rescatistas | ya tengo señal | mi {kin} ya apareció |
      nos vemos en {place} el domingo | ojalá no haya otro huaico | de cuántos grados fue
    ask: >-
      disculpen, verdad que {what} en {place}? | alguien de {place} que confirme si {what} | cómo estará {place}? comentan {what}
    deny: >-
      desmiento que {what} en {place} | falso lo de {place}, estoy acá mismo | no hagan caso, en {place} no ocurre nada
    allclear: >-
      en {place} ya se superó la emergencia | {place} ya está tranquilo | ya nos atendieron en {place}, gracias
    over: >-
      {what} en {place} | {greeting} en {place} {what} | {place}... {what}
    offer: >-
      pongo mi camioncito para llevar ayuda a {place} | tenemos frazadas para donar a {place} | la comunidad ofrece {few} voluntarios para {place}
    spam: "VIENE OTRO TERREMOTO evacuen {place} reenvía | el volcán erupciona hoy en {place} reenvía a todos"
    commontag: "#Sismo | #TerremotoSierra | #TodosPor{town} | #{town}Resiste | emergencia | reporte | #UnaSolaFuerza"
    hashtag: "#{place} | #TodosPor{place} | #{place}Urgente"
    nickname: "{root}{ending} | {root}{ending} | donde {title} {elder} | {root} {ending}"
    root: Yana | Puka | Rumi | Hatun | Ñawi | Chaka | Qori | Wasi | Allqo | Misti | Tuta | Machu | Uchuy | Sara | Kachi | Nina | Mayu | Urpi
    ending: pata | cancha | huasi | pampa | puquio | chaca | cocha | moqo | punku | tambo | orqo | kucho
    title: don | doña | taita | mama
    elder: Goyo | Panchi | Shanti | Fermín | Eulalia | Nicanor | Cleto | Domitila | Saturno | Hilaria | Zenón | Fortunata | Lucho | Justina
  - named: >-
      Team reports {what}, location {place} | {place} / {what} / {status} | {what} close to {place}. {status} |
      Trekking group at {place}: {what} | Sitrep {place}: {what} | Locals tell us {what} just beyond {place}
    unnamed: "{what}. {status} | At our position: {what} | Seeing this now: {what} | {what}"
    vague: "Assistance required at {place} | Situation serious around {place}"
    intown: "{town} district | , {town} valley | outside {town}"
    status: approximately {few} affected | no responders on site | verified first hand | will update | priority high | aftershocks continuing
    household: "Host family, {place}: {what} | {what} at our lodging | One dwelling, {what}, {place} | {what}. {status}"
    address: "{word} {street} no. {number}"
    street: Alley | Passage | Terrace
    corner: "corner of {word} and {place} | {word} {street} at {place}"
    chatter: >-
      Checking in, all well | Any flights leaving? | Is the embassy sending transport | Felt another aftershock | Radio check |
      Is {place} worth trying for wifi | Two of us can volunteer in {town} | So sad about the landslides
    ask: >-
      Can any team verify {what} at {place}? | Unconfirmed, {what} at {place}. Is this correct? | Any status for {place}?
    deny: >-
      Checked {place}, the report of {what} is incorrect | Negative on {place}, nothing found
    allclear: >-
      {place} is resolved, no further need | Standing down at {place}, all clear
    over: >-
      {place} / {what} | Sitrep {place}: {what}
    offer: >-
      Our team of {few} can deploy to {place} | We have spare tents to send to {place}
    spam: "BIGGER QUAKE TONIGHT leave {place} forward this | volcano erupting at {place} forward to all"
    commontag: "#earthquake | #SierraQuake | #PrayFor{town} | sitrep | general"
    hashtag: "#{place} | #{place}Relief | #{place}SOS"
    nickname: "{whose} {feature}"
    whose: Gringo | Devil's | Llama | Backpacker | Widow's | Inca | Monk's | Smuggler's | Shepherd's | Bishop's | Muleteer's | Giant's
    feature: Elbow | Steps | Gap | Rest | Leap | Kitchen | Staircase | Saddle | Nose | Table | Chimney | Pocket
