# A low coast after a hurricane. English first, then Spanish. world.go explains the fields.
geography: {lat: 29.05, lon: -91.2, rows: 2, bearing_deg: 8, town_gap_m: 19000, town_radius_m: 5500, stretch: 1.1, listed: 0.6}
noise:
  second_language: 0.3
  no_pin: 0.17
  shelter_pin: 0.13
  placeholder_pin: 0.03
  home_pin: 0.04
  coarse_pin: 0.07
  accuracy_m: 18
  tower_gap_m: 1500
  no_accuracy: 0.12
  rounded: 0.03
  free: 0.12
  typo: 0.2
  no_accents: 0.5
  lower: 0.35
  upper: 0.04
  shorthand: 0.25
  tagged: 0.5
  hashtag: 0.28

towns: >-
  Port Sabel | Bellamar | Dulac Point | San Telmo | Vermont Shoals | Isla Corva | Merriweather | Punta Serena |
  Lafond | Calloway | Santa Brisa | Tarrow | New Cadiz | Grand Chenal | Ostrica | Puerto Almar

more_towns: >-
  Abbevale | Bayou Teal | Belcourt | Brisol | Cameaux | Carenco | Chauvane | Cocodrey | Corvallo | Delcambo | Donvale | Erath Landing |
  Estelline | Farrowdale | Galliane | Gramercourt | Hackmore | Iberton | Jeanerre | Kaplane | Labadie | Larosa | Leeward | Lutchford |
  Mandevale | Marrone | Mermenton | Montegale | Napolet | Norcourt | Opaline | Pierrepart | Plaquette | Pontcharo | Racelle | Rayneville |
  Reservo | Sorrenta | Sulphure | Tangipa | Theriault | Vacheray | Venisse | Villa Platte | Vintonne | Westwago | Yscloska | Zacharie

words: >-
  Pelican/Pelícano | Heron/Garza | Cypress/Ciprés | Oak/Roble | Palm/Palma | Dolphin/Delfín | Turtle/Tortuga |
  Coral | Anchor/Ancla | Sunrise/Amanecer | Sunset/Ocaso | Willow/Sauce | Magnolia | Pine/Pino | Cedar/Cedro |
  Gull/Gaviota | Oyster/Ostra | Shrimp/Camarón | Crab/Cangrejo | Marlin | Tarpon/Sábalo | Mangrove/Mangle |
  Lighthouse/Faro | Liberty/Libertad | Union/Unión | Victory/Victoria | Hope/Esperanza | Trinity/Trinidad |
  St. Anne/Santa Ana | St. James/Santiago | St. Peter/San Pedro | St. Rose/Santa Rosa | St. Joseph/San José |
  Orange/Naranjo | Lemon/Limón | Laurel | Jasmine/Jazmín | Pearl/Perla | Silver/Plata | Star/Estrella | Moon/Luna |
  Eagle/Águila | Falcon/Halcón | Dove/Paloma | Otter/Nutria | Deer/Venado | Fox/Zorro | Shell/Concha | Sand/Arena |
  Admiral/Almirante | Captain/Capitán | Pilot/Piloto | Mariner/Marinero | Mission/Misión | Crown/Corona | King/Rey |
  Queen/Reina | Cotton/Algodón | Sugar/Azúcar | Pecan/Nogal | Elm/Olmo | Maple/Arce | Ivy/Hiedra | Lily/Lirio |
  Osprey | Ibis | Flamingo/Flamenco | Manatee/Manatí | Compass/Brújula | Horizon/Horizonte | Paradise/Paraíso |
  Boudreaux | Thibodeaux | Landry | Fontenot | Guidry | Hebert | Broussard | Dupree | Arceneaux | Prejean | Melancon |
  Whitfield | Hargrove | Kimball | Prescott | Aldridge | Beaumont | Caldwell | Denning | Ellery | Fairley | Gaines |
  Hollis | Ingram | Jessup | Kessler | Lockett | Mabry | Norwood | Oakes | Pruitt | Quimby | Radcliffe | Sumner |
  Tolliver | Upshaw | Vickers | Winslow | Yancey | Zeller | Alvarado | Barrera | Cisneros | Delgado | Escobar |
  Figueroa | Galvez/Gálvez | Herrera | Ibarra | Juarez/Juárez | Lozano | Montoya | Navarro | Ortega | Pacheco |
  Quintero | Rosales | Salcedo | Trevino/Treviño | Urrutia | Valdez | Zamora | Jefferson | Lincoln | Carver | Lafitte |
  Bienville | Decatur | Audubon | Tulane | Marigny | Poydras | Claiborne | Esplanade | Carondelet | Belmont | Ashby

sites:
  bridge: "* Bridge/Puente * | * Overpass/Paso Elevado * | * Drawbridge/Puente Levadizo *"
  public: >-
    * School/Escuela * | * High School/Secundaria * | * Church/Iglesia * | * Library/Biblioteca * | * Park/Parque * |
    * Community Center/Centro Comunitario * | * Stadium/Estadio *
  shop: "* Market/Mercado * | * Mall/Plaza * | * Motel/Motel * | * Pharmacy/Farmacia * | * Grocery/Tienda *"
  homes: "* Apartments/Apartamentos * | * Towers/Torres * | * Trailer Park/Parque de Trailas * | * Court/Residencial *"
  care: "* Hospital/Hospital * | * Clinic/Clínica * | * Nursing Home/Asilo *"
  works: "* Refinery/Refinería * | * Warehouse/Bodega * | * Terminal/Terminal * | * Cannery/Enlatadora * | * Shipyard/Astillero *"
  shore: "* Marina/Marina * | * Pier/Muelle * | * Landing/Embarcadero * | * Beach/Playa *"
  levee: "* Levee/Dique * | * Floodgate/Compuerta * | * Seawall/Malecón *"
  junction: "* Junction/Cruce * | * Underpass/Paso Bajo * | * Circle/Glorieta *"
  district: "* Heights/Altos de * | * Flats/Bajos de * | * Ward/Barrio * | * Village/Colonia *"
  highway: "* Highway/Carretera * | * Causeway/Calzada * | * Parkway/Autopista *"
  canal: "* Canal/Canal * | * Bayou/Estero *"
  marsh: "* Marsh/Pantano * | * Woods/Bosque *"

strangers: [[bridge, gas], [fire, water], [collapse, looting], [flood, fire], [road, medical], [looting, power]]

kinds:
  - name: bridge
    family: route
    related: road
    forms: {point: bridge}
    say:
      - bridge is down | bridge collapsed | the bridge gave way | span fell into the water | bridge is out | bridge washed out | whole deck dropped | middle section is gone
      - se cayó el puente | puente colapsado | puente caído | el puente se vino abajo | se partió el puente | se llevó el puente
    free:
      - the roadway over the channel is lying in the mud | only the two ends of the crossing are left | you can see daylight through the deck | a section let go with a crack like thunder
      - solo quedan las dos puntas del cruce | la plataforma está metida en el cauce | un tramo se soltó de los pilotes
    over:
      - the deck is as solid as ever | trucks are rolling over the bridge same as always | the span passed its inspection
      - los camiones cruzan el puente como siempre | el puente pasó la revisión
    tags: [bridge | bridge-out | infrastructure | bridge collapse, puente | puente caído | infraestructura]
  - name: road
    family: route
    forms: {point: junction | bridge, long: highway}
    say:
      - road closed | road is blocked | can't get through | road washed out | no way across, cars turning back | trees and debris across the road | all lanes impassable | traffic cut off both ways
      - carretera cerrada | calle bloqueada | no hay paso | camino cortado | no se puede cruzar | árboles tapando la vía
    free:
      - drivers are backing up for a mile to find another way | there is no lane left to drive on | deputies are waving everybody off | nothing on wheels is making it past
      - ningún vehículo logra avanzar | la patrulla desvía a todo mundo | ya no queda carril por donde ir
    over:
      - both lanes are moving again | the road crew has it open | no holdup on the road at all
      - ya avanzan los dos carriles | la cuadrilla dejó libre el camino
    tags: [road | roadblock | road closed | traffic, carretera | vía cerrada | bloqueo]
  - name: flood
    family: water
    household: true
    forms: {point: homes | junction | public, wide: district, long: canal | highway}
    say:
      - flooding | water is rising fast | water up to the windows | everything is under water | waist deep water | flooded | storm surge coming in | three feet of water and climbing | completely swamped
      - inundación | el agua está subiendo | todo inundado | agua hasta la cintura | se metió el agua | estamos bajo el agua | anegado
    free:
      - the porch steps have disappeared under it | we are sloshing from room to room | dumpsters are sailing past | it has reached the seats of the parked cars
      - andamos chapoteando por los cuartos | los botes de basura pasan navegando | ya alcanza los asientos de los coches
    over:
      - the pavement is showing again and drying | not even the gutters are flooded | the water has all run off
      - ya se ve el pavimento seco | ni las cunetas están inundadas
    tags: [flood | flooding | high water | surge, inundación | agua alta | inundado]
  - name: levee
    family: water
    related: flood
    forms: {point: levee}
    say:
      - levee breach | the levee broke | levee is overtopping | floodwall failed | water pouring through a gap in the wall | embankment gave way
      - se rompió el dique | dique roto | el muro de contención cedió | el dique se desbordó | brecha en el bordo
    free:
      - the river has cut a notch clean through the bank | the earthwork is melting away | the barrier has a mouth in it fifty feet wide
      - el río le abrió una boca al terraplén | la defensa se está deshaciendo
    over:
      - the levee has not moved an inch | patrols found no breach
      - el dique no se ha movido nada | la ronda no halló ninguna rotura
    tags: [levee | breach | flood, dique | rotura | inundación]
  - name: fire
    family: burning
    forms: {point: homes | shop | works, moving: marsh | district}
    say:
      - fire | big fire burning | flames through the roof | on fire | heavy smoke and flames | blaze is spreading | burning out of control | going up in flames
      - incendio | hay fuego | se está quemando | en llamas | mucho humo y llamas | el fuego se extiende
    free:
      - it is lit from end to end | the rafters are glowing and dropping in | sparks and soot are raining on the block | the heat is blistering the paint next door
      - está prendido de punta a punta | llueven chispas y hollín | las vigas están al rojo vivo
    over:
      - the last of the fire was drowned an hour ago | not a wisp of smoke | engines have left and the fire is dead
      - del incendio ya no queda ni humo | los bomberos ya terminaron y se fueron
    tags: [fire | smoke | blaze, incendio | fuego | humo]
  - name: explosion
    family: burning
    related: fire
    forms: {point: works}
    say:
      - explosion | something blew up | huge blast | a tank exploded | loud boom and a fireball
      - explosión | explotó un tanque | estallido muy fuerte | algo explotó
    tags: [explosion | blast, explosión | estallido]
  - name: gas
    family: burning
    forms: {point: homes | shop | works}
    say:
      - gas leak | strong smell of gas | gas line ruptured | propane leaking | broken gas main hissing | smells like rotten eggs, gas everywhere
      - fuga de gas | huele mucho a gas | escape de gas | tubería de gas rota | se sale el propano
    free:
      - a pipe is shrieking and the stink turns your stomach | one spark and this whole corner goes | the meter bank is blowing off
      - un tubo chilla y el tufo marea | con una chispa vuela toda la esquina
    over:
      - the gas crew found nothing leaking | the gas has been valved off
      - los del gas no hallaron fuga | el gas ya quedó cerrado
    tags: [gas | gas leak | hazmat, gas | fuga]
  - name: spill
    family: burning
    forms: {point: works | shore, moving: canal, long: canal}
    say:
      - chemical spill | oil slick spreading | toxic fumes, eyes burning | diesel leaking into the water | chlorine cloud | drums leaking chemicals
      - derrame químico | mancha de petróleo | vapores tóxicos | derrame de diésel | nube de cloro
    free:
      - the ditch has gone purple and foamy | one breath outside and you gag | something greasy is coating the reeds
      - la zanja se puso morada y espumosa | una bocanada afuera y dan arcadas
    over:
      - samples show no chemicals | the spill has been skimmed up
      - las muestras no traen químicos | el derrame ya fue recogido
    tags: [hazmat | spill | chemical, derrame | químicos]
  - name: collapse
    family: rescue
    related: trapped
    forms: {point: homes | public | shop}
    say:
      - building collapsed | the building came down | walls caved in | second floor pancaked | nothing but rubble | structure fell in
      - edificio derrumbado | se cayó el edificio | derrumbe | se desplomó la pared | puros escombros
    free:
      - three stories are now one heap | the place sat down on itself | it is a mound of block and rebar
      - tres pisos quedaron en un montón | quedó un cerro de bloque y varilla
    over:
      - every wall is still up | the building did not so much as crack
      - todas las paredes siguen de pie | el edificio ni se agrietó
    tags: [collapse | building | damage, derrumbe | edificio | daños]
  - name: trapped
    family: rescue
    household: true
    forms: {point: homes | public | care}
    say:
      - people trapped | trapped inside and can't get out | need rescue | stranded, send a crew | stuck upstairs with kids | people calling for help from inside
      - gente atrapada | atrapados sin poder salir | necesitamos rescate | varados con niños | no podemos salir
    free:
      - folks are signalling from the top windows with no way down | they have been hollering for a ladder | every exit is shut on them
      - hacen señas desde arriba y no tienen cómo bajar | todas las salidas les quedaron tapadas
    over:
      - the last person was carried out safe | nobody is stuck in there
      - ya salió sano el último | no queda nadie encerrado
    tags: [rescue | trapped | sos, rescate | atrapados | auxilio]
  - name: medical
    family: rescue
    household: true
    forms: {point: care | public}
    say:
      - need an ambulance | injured and bleeding | need a doctor | out of insulin | oxygen running out | badly hurt, need medics | dialysis overdue
      - necesitamos ambulancia | hay heridos | hace falta un médico | sin insulina | se acaba el oxígeno
    free:
      - a man is doubled over and going gray | she cannot keep her eyes open and her skin is clammy | he needs sewing up badly
      - un señor está doblado de dolor y pálido | está fría y se le cierran los ojos
    over:
      - the patients have all been seen | not one person was injured
      - ya revisaron a todos los pacientes | ni un solo herido
    tags: [medical | injured | ems, médico | heridos | salud]
  - name: roof
    family: rescue
    household: true
    forms: {point: homes | public}
    say:
      - roof is gone | roof torn off | wind took the roof | tree came through the roof | need a tarp, roof peeled back
      - se voló el techo | sin techo | el viento arrancó el techo | cayó un árbol en el techo
    free:
      - the bedrooms are open to the sky | the whole top went sailing
      - los cuartos quedaron a cielo abierto | toda la cubierta salió volando
    over:
      - the roof never lifted | the roof has been covered and is tight
      - el techo nunca se levantó | el techo ya quedó reparado
    tags: [roof | damage | wind, techo | daños]
  - name: power
    family: power
    household: true
    forms: {point: junction | shop | care, wide: district}
    say:
      - power is out | no electricity | power lines down | blackout | transformer blew, no lights | live wires on the ground | outage since last night
      - sin luz | apagón | no hay electricidad | cables caídos | se fue la luz | postes en el suelo
    free:
      - not a bulb burning anywhere | every outlet went cold last night | we are reading by lantern
      - no enciende ni un foco | andamos con quinqué
    over:
      - the current came on at dawn | power never even blinked
      - la luz regresó al amanecer | la luz ni parpadeó
    tags: [power | outage | utilities, luz | apagón | electricidad]
  - name: water
    family: supply
    household: true
    related: food
    forms: {point: public | homes, wide: district}
    say:
      - no drinking water | need clean water | taps are dry | out of bottled water | tap water is brown, nothing to drink
      - no hay agua potable | necesitamos agua para beber | sin agua limpia | no sale agua de la llave
    free:
      - the spigots only cough | we are sharing sips from one thermos | throats are dry and the coolers are empty
      - las llaves nomás tosen | compartimos tragos de un solo termo
    over:
      - pallets of water were dropped off | the faucets are flowing fine
      - ya descargaron tarimas de agua | el agua sale normal
    tags: [water | drinking water | supplies, agua potable | suministros]
  - name: food
    family: supply
    household: true
    forms: {point: public | homes}
    say:
      - no food left | need food and baby formula | nothing to eat for two days | hungry, supplies ran out
      - no hay comida | necesitamos alimentos | dos días sin comer | faltan víveres y leche
    free:
      - supper was half a cracker each | the children went to bed on empty bellies | the pots have been bare since Sunday
      - la cena fue media galleta | los niños se acostaron con la panza vacía
    over:
      - a field kitchen has fed everybody | there is no lack of food
      - una cocina móvil ya alimentó a todos | comida no falta
    tags: [food | supplies, comida | víveres]
  - name: looting
    family: order
    forms: {point: shop}
    say:
      - looting | people breaking in and stealing | looters smashing windows | armed men robbing people | shots fired, need police
      - saqueo | están robando | saqueadores rompiendo vidrios | hombres armados asaltando
    free:
      - people are wheeling out whatever is not bolted down | a crew is helping itself to the stockroom
      - se llevan todo lo que no esté clavado | una banda se está sirviendo de la bodega
    over:
      - deputies have it locked down and calm | not a thing has been stolen
      - la guardia ya puso orden | no se han robado nada
    tags: [looting | security | police, saqueo | seguridad]
  - name: alligators
    family: alligators
    novel: true
    forms: {point: public | homes}
    say:
      - alligators loose | gators roaming around | big gators everywhere | the gator pens are open | another alligator just crawled up
      - caimanes sueltos | hay lagartos por todos lados | se escaparon los caimanes
    tags: [gators | wildlife, caimanes]
  - name: barge
    family: barge
    novel: true
    forms: {point: shore}
    say:
      - runaway barge | a barge slipped its moorings | barge banging against the pilings | loose barge aground
      - barcaza a la deriva | se soltó una barcaza | barcaza encallada
    tags: [barge | vessel, barcaza]
  - name: caskets
    family: caskets
    novel: true
    forms: {point: public}
    say:
      - caskets popping out of the ground | coffins all over the lawn | vaults open and caskets drifting
      - ataúdes a la vista | se salieron los ataúdes | féretros regados
    tags: [caskets | cemetery, ataúdes]
  - name: crane
    family: crane
    novel: true
    forms: {point: works | homes}
    say:
      - tower crane swinging loose | crane boom dangling | the crane is leaning badly | crane jib spinning free
      - grúa colgando | la grúa está ladeada | pluma de la grúa suelta
    tags: [crane, grúa]
  - name: bees
    family: bees
    novel: true
    forms: {point: public | shop}
    say:
      - bees swarming | hives tipped over, angry bees | huge swarm stinging everybody
      - enjambre de abejas | abejas picando a todos | colmenas volteadas
    tags: [bees | swarm, abejas]
  - name: cattle
    family: cattle
    novel: true
    forms: {point: junction | public}
    say:
      - cattle running loose | a herd of cows stampeding | longhorns wandering everywhere
      - ganado suelto | vacas corriendo | estampida de reses
    tags: [cattle | livestock, ganado]

shorthand: >-
  please|pls | people|ppl | and|& | near|nr | Street|St | Avenue|Ave | Highway|Hwy | Apartments|Apts | Bridge|Br |
  you|u | with|w/ | through|thru | road|rd | que|q | por favor|porfa | está|ta | para|pa

speech:
  - named: >-
      {what} at {place} | {what} at {place}. {tail} | {place}: {what} | {place} {what} | {opener} {what} near {place} |
      {what} by {place}, {tail} | {opener} at {place}, {what} | Just passed {place}, {what}. {tail} |
      {what} over by {place} | {what} - {place} | My {relative} says {what} at {place} | We are at {place} and {what}. {tail}
    unnamed: "{what} | {what} here | {opener} {what} | {what}, {tail} | {what} right in front of us. {tail} | {opener} {what}. {tail}"
    vague: "It is really bad at {place} | Send someone to {place} now | Stay away from {place} | Look at {place} right now"
    intown: "({town}) | in {town} | - {town} | {town} side"
    opener: "Help! | Urgent: | OMG | FYI | Heads up, | Please help, | Update: | Confirmed: | Y'all"
    tail: >-
      please hurry | send help | nobody has come yet | about {few} families here | getting worse | avoid the area |
      been like this {few} hours | saw it myself | 911 not answering | kids and elderly here | tell everyone | never seen anything like it
    relative: mom | dad | sister | brother | aunt | cousin | neighbor | grandma | coworker
    household: >-
      {what} at {place} | {place}, {what}. {tail} | {what} at my house | Family of {few}, {what}. {place} |
      My {relative} at {place}, {what} | {what} | Our home: {what}, {tail} | {what}, we live at {place} in {town}
    address: "{number} {word} {street}"
    street: Street | Avenue | Lane | Drive
    corner: "{word} {street} and {place} | {word} and {place} | {number} block of {word} {street}"
    chatter: >-
      We are safe | Is the shelter open tonight? | Praying for everyone in {town} | Anyone have a phone charger | test |
      Has anyone heard from my {relative}? | Thank you to all the volunteers | When is the next bus out of {town} |
      Does this thing work | Made it to the shelter with my {relative}, all fine | Is {place} open tomorrow? |
      I used to work at {place}, hope they are ok | Thinking of all the flood victims | Where do I sign up for aid |
      Lost dog, brown, answers to Biscuit | Long line for coffee here | God bless the fire department | Any news? |
      What time is curfew | No damage at our place thank God | We have {few} spare blankets to give
    ask: >-
      Somebody posted "{what}" about {place}, is that so? | {what} at {place}?? anybody know for sure | Has anyone laid eyes on {place}? Hearing {what} | Is it for real, {what} at {place} | What is the word on {place}? | Can somebody near {place} check whether {what}?
    deny: >-
      "{what} at {place}" is an invention, I am standing here | Whoever wrote {what} at {place} has it wrong | Nothing of the sort at {place}, quit passing it around | Went to {place} to see. Not true | The talk about {place} is baloney, all normal
    allclear: >-
      {place} is back to normal | It has been seen to at {place}, stand down | Crews wrapped up at {place}, all good now | No more trouble at {place}
    over: >-
      {what} at {place} | {place}: {what} | Just left {place}, {what} | About {place}, {what}
    offer: >-
      I can run a load of supplies over to {place} | {few} of us free to lend a hand at {place} | Anybody from {place} can bunk at our house | Happy to bring my trailer to {place} if it helps | Soup and coffee for anyone coming from {place}
    spam: "DAM BURST at {place} run now | dam burst!!! everybody evacuate {place} | the dam has burst, share this"
    commontag: "#HurricaneOdette | #Odette | #MarisolStrong | #{town}Strong | #{town} | help | urgent | #SOS | other"
    hashtag: "#{place} | #{place} | #Help{place} | #{place}Now"
    nickname: "{head}{foot} | {head}{foot} | the {head}{foot} | {size} {pet} | {pet}'s {haunt}"
    head: Mud | Frog | Gum | Duck | Tin | Hog | Crow | Salt | Rust | Moss | Catfish | Possum | Skeeter | Brick | Tar | Cane | Rice | Snake | Goose | Mule
    foot: town | neck | foot | hook | back | side | top | gate | tail | bottom | bend | ville | yard | wick | hole
    size: Big | Old | Little | Crooked | Long | Lazy
    pet: Rusty | Bertha | Blue | Smokey | Earl | Mabel | Dutch | Lucille | Hank | Pearlie | Otis | Gus | Nellie | Buster | Clyde | Dixie | Rufus | Tootie
    haunt: Corner | Place | Folly | Hump | Patch | Stretch
  - named: >-
      {what} en {place} | {what} en {place}. {tail} | {place}: {what} | {opener} {what} cerca de {place} |
      {what} por {place}, {tail} | Estamos en {place}, {what} | Dice mi {relative} que {what} en {place} | {place} {what}
    unnamed: "{what} | {what} aquí | {opener} {what} | {what}, {tail} | {what} aquí enfrente. {tail}"
    vague: "Está muy feo en {place} | Manden a alguien a {place} | No vayan a {place}"
    intown: "({town}) | en {town} | - {town}"
    opener: "¡Ayuda! | Urgente: | Dios mío | Aviso: | Ojo, | Por favor,"
    tail: >-
      vengan rápido | manden ayuda por favor | nadie ha venido | somos {few} familias | está empeorando |
      llevamos {few} horas así | hay niños y ancianos | lo acabo de ver
    relative: mamá | papá | hermana | tío | prima | vecino | abuela
    household: "{what} en {place} | {place}, {what}. {tail} | {what} en mi casa | Somos {few}, {what}. {place} | {what} | Mi {relative} en {place}, {what}"
    address: "{street} {word} {number}"
    street: calle | avenida | callejón
    corner: "{street} {word} y {place} | {word} con {place} | {word} esquina {place}"
    chatter: >-
      Estamos bien | ¿Está abierto el refugio? | Orando por {town} | ¿Alguien tiene cargador? | prueba | Gracias a los voluntarios |
      ¿Alguien sabe de mi {relative}? | ¿Abre mañana {place}? | Ya llegamos al refugio | ¿A qué hora es el toque de queda? |
      Fuerza a los afectados por la inundación | Sin daños en casa gracias a Dios
    ask: >-
      ¿Será verdad eso de que {what} en {place}? | ¿{what} en {place}? ¿alguien sabe? | ¿Quién ha ido a {place}? Comentan que {what} | ¿Qué se sabe de {place}?
    deny: >-
      Eso de que {what} en {place} es puro cuento | Fui a {place} y no es verdad | Nada de eso en {place}, no lo reenvíen
    allclear: >-
      {place} ya quedó normal | En {place} ya se arregló todo | Ya no hay problema en {place}
    over: >-
      {what} en {place} | {place}: {what} | Vengo de {place}, {what}
    offer: >-
      Puedo acercar víveres a {place} | Somos {few} para echar una mano en {place} | Hospedo a quien venga de {place}
    spam: "SE REVENTÓ LA PRESA en {place} corran | presa rota!!! evacuen {place}"
    commontag: "#HuracanOdette | #Odette | #FuerzaMarisol | #Fuerza{town} | ayuda | urgente | otro"
    hashtag: "#{place} | #{place} | #Ayuda{place} | #SOS{place}"
    nickname: "la {she} | el {he} | la {she} {hers} | el {he} {his}"
    she: Culebra | Joroba | Chueca | Lata | Jaiba | Canoa | Herradura | Cuchara | Ballena | Iguana | Pulga | Bota
    he: Gancho | Sapo | Codo | Charco | Barril | Gallinero | Tiburón | Sombrero | Zancudo | Embudo | Caracol | Tambor
    hers: Vieja | Verde | Grande | Negra | Chica | Pinta
    his: Viejo | Azul | Gordo | Prieto | Chico | Pelón
