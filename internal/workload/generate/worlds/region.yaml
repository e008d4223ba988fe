# What the region case adds to gulf.yaml. English first, then Spanish.
# Patterns of a name that gulf.yaml has are added to those.
- town: >-
    {word} Springs | {word} Grove | {word} Hill | Port {word} | Fort {word} | {word} City | Lake {word} | {word} Falls | New {word} | {word}
  street: Road | Circle | Boulevard
  plea: >-
    {peril}. {place} | {peril}, we are at {place} in {town} | {beg} {peril} | {place} {town}, {peril}. {beg} |
    {peril}. {beg} | My {relative} lives at {place} and texted "{peril}". {beg}
  peril: >-
    we are in the attic and the water keeps coming | on the roof with {few} people and a baby | a tree has me pinned in the truck |
    my {relative} is not breathing right | the ventilator battery has twenty minutes left | holding on to a fence and I can't swim |
    the house slid and we can't open any door | my wife is in labor and the road is gone | car is filling up and the doors are jammed |
    my {relative} fell and won't wake up | I am in a wheelchair and it is up to my chest | we can hear someone under the slab
  beg: Please come | Somebody help us | Send a boat | I don't want to die here | Hurry | 911 just rings
  chatter: >-
    Does {place} still have wifi | The cots are better than I expected | Who do I ask about a shower | Is school on Monday in {town} |
    Kids are bored stiff | Happy birthday to my {relative} | Where can I get my prescriptions moved | Waiting on the insurance people |
    Bible study at seven by the bleachers | We left {town} yesterday and are at my {relative}'s | Meet you at {place} around {few} |
    Found a set of keys near {place} | Which gas stations take cards | Can pets stay inside | Good night everybody |
    How do I replace a driver's license | Line at {place} is moving fast | Sun is finally out | ok | thanks |
    This is nothing next to the flood of '98 | My phone is dying lol | The gumbo they are serving is fire | Stuck in line for the bathroom again |
    Who won the game, we had no TV | Saw the pictures of {town} on the news, heartbreaking | Remember to boil your water y'all |
    Free hot meals at {place} until {few} | Charging station is up by the front desk | Power company trucks from Ohio just rolled in, thank you |
    My {relative} slept through the whole thing | Does insurance cover a fence | Drowning in paperwork | Prayers for all who lost their homes
- street: camino | bulevar
  plea: >-
    {peril}. {place} | {peril}, estamos en {place}, {town} | {beg} {peril} | {peril}. {beg}
  peril: >-
    estamos en el ático y el agua no para | en el techo con {few} personas y un bebé | mi {relative} no respira bien |
    me cayó una viga encima y no me puedo mover | la corriente se lleva el carro con nosotros adentro | mi {relative} se desmayó y no despierta
  beg: Vengan por favor | Que alguien nos ayude | Manden una lancha | No queremos morir aquí
  chatter: >-
    ¿Hay señal en {place}? | ¿Dónde reparten cobijas? | Buenas noches a todos | Nos vemos en {place} | Salimos ayer de {town} |
    ¿Habrá clases el lunes? | Ya salió el sol | ¿Dejan entrar mascotas? | gracias |
    Me muero de aburrimiento | Hay comida caliente en {place} | Acuérdense de hervir el agua | Esto no es nada junto a la inundación del 98 |
    Vi lo de {town} en las noticias, qué tristeza
