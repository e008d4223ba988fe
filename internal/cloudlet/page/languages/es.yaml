# Written by a model, and checked by no native speaker.
name: Español
phrases:
  This is an exercise. No help is sent.: Esto es un simulacro. No se envía ayuda.
  In a real emergency, tell the staff here or call emergency services.: En una emergencia real, avise al personal de aquí o llame a emergencias.
  This is a real emergency, and no part of the exercise: Es una emergencia real, y no es parte del simulacro
  Your report is marked as real. It goes to the responders ahead of the exercise, and is kept when that ends.: Su reporte está marcado como real. Va a los equipos de respuesta antes que el simulacro, y se conserva cuando este termine.
  That report is closed.: Ese reporte está cerrado.
  Report an event: Reportar un suceso
  Report station: Estación de reportes
  A report does not call for help. If a life is in danger, tell the staff here or call emergency services.: Un reporte no es una llamada de auxilio. Si una vida corre peligro, avise al personal de aquí o llame a emergencias.
  Where is the event?: ¿Dónde es el suceso?
  Where it is happening, not where you are now.: Donde está ocurriendo, no donde está usted ahora.
  Address, place, coordinates or map link: Dirección, lugar, coordenadas o enlace de mapa
  Landmark near the event: Punto de referencia cerca del suceso
  Not listed, or not sure: No aparece, o no sé
  Here, at this station: Aquí, en esta estación
  What kind of event is it?: ¿Qué tipo de suceso es?
  None of these, or not sure: Ninguno de estos, o no sé
  Correct your report: Corregir su reporte
  Not saved yet: Aún no se guardó
  "Saved before:": "Guardado antes:"
  I am reporting for someone else: Reporto por otra persona
  What happened?: ¿Qué pasó?
  Is a life in danger now?: ¿Hay una vida en peligro ahora?
  We could not tell from your words. If you answer yes, your report goes to the responders as a call for help.: No pudimos saberlo por sus palabras. Si responde que sí, su reporte va a los equipos de respuesta como llamada de auxilio.
  Yes, a life is in danger: Sí, hay una vida en peligro
  No, nobody is in danger: No, nadie está en peligro
  A life is in danger now: Una vida corre peligro ahora
  Phone or other contact (optional): Teléfono u otro contacto (opcional)
  It is for responders only, and is not made public.: Es solo para los equipos de respuesta, y no se hace público.
  Remove the photos sent before: Quitar las fotos enviadas antes
  Photos (optional): Fotos (opcional)
  Please choose your photos again.: Elija sus fotos de nuevo, por favor.
  If this does not open, send without one. You can add it afterwards.: Si no se abre, envíe sin foto. Podrá añadirla después.
  Send as a correction: Enviar como corrección
  Send as a new report, for someone else: Enviar como reporte nuevo, por otra persona
  Send as a new report: Enviar como reporte nuevo
  "Send as a correction: it replaces the report saved before": "Enviar como corrección: reemplaza el reporte guardado antes"
  "This was also saved, when the connection broke. Take it back with my correction:": "Esto también se guardó cuando se cortó la conexión. Retirarlo con mi corrección:"
  Take back my earlier report: Retirar mi reporte anterior
  Send report: Enviar reporte
  Blank form for someone else: Formulario en blanco para otra persona
  What is in this form will not be sent, and earlier reports from this device will be closed.: Lo que hay en este formulario no se enviará, y los reportes anteriores de este dispositivo se cerrarán.
  "Blank form for someone else: erase this one": "Formulario en blanco para otra persona: borrar este"
  Saved here: Guardado aquí
  Not taken back: No se retiró
  Not taken back yet: Aún no se retiró
  Taken back: Reporte retirado
  Saved here, but where is it?: Guardado aquí, pero ¿dónde es?
  Saved here, but what is it?: Guardado aquí, pero ¿qué es?
  Saved here, but please read on: Guardado aquí, pero siga leyendo
  From the next update on, your report no longer counts.: Desde la próxima actualización, su reporte ya no cuenta.
  If it said that a life is in danger, it stays with the responders, marked as taken back, until they close it.: Si decía que una vida corre peligro, los equipos de respuesta lo conservan, marcado como retirado, hasta que lo cierren.
  We cannot put it on the map, so responders may never find the place. Please say where it is, below.: No podemos ubicarlo en el mapa, así que quizá nadie encuentre el lugar. Diga abajo dónde es, por favor.
  We cannot tell what kind of event it is, so responders may never learn what is needed. Please choose one, below.: No sabemos qué tipo de suceso es, así que quizá nadie sepa qué hace falta. Elija uno abajo, por favor.
  Your report is saved here, at this station. This does not mean that anyone has read it, or that help is coming.: Su reporte quedó guardado aquí, en esta estación. Esto no significa que alguien lo haya leído ni que venga ayuda.
  If a life is in danger, tell the staff here or call emergency services.: Si una vida corre peligro, avise al personal de aquí o llame a emergencias.
  "Marked: a life is in danger now": "Marcado: una vida corre peligro ahora"
  "Place:": "Lugar:"
  "Near:": "Cerca de:"
  "Contact:": "Contacto:"
  "Photos saved:": "Fotos guardadas:"
  Station: Estación
  receipt: recibo
  Add this to my report: Añadir esto a mi reporte
  Correct it, or take it back: Corregirlo o retirarlo
  Add a photo: Añadir una foto
  "Stay on this Wi-Fi, and open this address in your usual browser:": "Siga en esta red Wi-Fi y abra esta dirección en su navegador habitual:"
  "To send another report, go back to the page where you sent this one.": "Para enviar otro reporte, vuelva a la página desde la que envió este."
  Send another report: Enviar otro reporte
  Report for a different person: Reportar por otra persona
  Finish, and hide my report: Terminar y ocultar mi reporte
  On a shared device, choose one of the last two. After that, nobody can correct your report, add photos to it or take it back.: En un dispositivo compartido, elija uno de los dos últimos. Después nadie podrá corregir su reporte, añadirle fotos ni retirarlo.
  Your report is already saved here, with receipt: Su reporte ya está guardado aquí, con el recibo
  Photos of the event: Fotos del suceso
  Send photos: Enviar fotos
  That report is closed: Ese reporte está cerrado
  The device may have been handed on since it was sent. The report stays as it was, and nothing new was saved. If something has changed, send a new report.: Puede que el dispositivo haya pasado a otra persona desde que se envió. El reporte queda como estaba, y no se guardó nada nuevo. Si algo cambió, envíe un reporte nuevo.
  Nothing at this address: No hay nada en esta dirección
  Check the address, and that you are on the Wi-Fi where you sent your report.: Revise la dirección, y que esté en la red Wi-Fi donde envió su reporte.
  Not saved yet. Please write what happened.: Aún no se guardó. Escriba qué pasó, por favor.
  Not saved yet. The report is too long. Please shorten it.: Aún no se guardó. El reporte es demasiado largo. Acórtelo, por favor.
  You sent this form before, with other details. What is in the form now is not saved yet. At the bottom, choose whether it is a correction or a new report.: Ya envió este formulario con otros datos. Lo que hay ahora en el formulario aún no se guardó. Abajo, elija si es una corrección o un reporte nuevo.
  Not saved yet. This report has been corrected too often. Please send it as a new report.: Aún no se guardó. Este reporte se corrigió demasiadas veces. Envíelo como reporte nuevo, por favor.
  "Not saved: this station's storage is full. Tell the staff, and send it again later.": "No se guardó: la memoria de esta estación está llena. Avise al personal y envíelo de nuevo más tarde."
  We could not confirm that it was saved. Please send it again. It will not count twice.: No pudimos confirmar que se guardó. Envíelo de nuevo, por favor. No se contará dos veces.
  No photo was chosen. Please choose one.: No se eligió ninguna foto. Elija una, por favor.
  A photo was not saved, because it could not be read. Try another photo, or a screenshot of it.: Una foto no se guardó, porque no se pudo leer. Pruebe con otra foto o con una captura de pantalla.
  A photo was not saved, because the file is incomplete. Send it again, or take another.: Una foto no se guardó, porque el archivo está incompleto. Envíela de nuevo o tome otra.
  A photo was not saved, because it has too many megapixels. Take it at a lower resolution, or send a screenshot of it.: Una foto no se guardó, porque tiene demasiados megapíxeles. Tómela con menos resolución o envíe una captura de pantalla.
  Not every photo was saved. The limit is 10 photos of 20 MB each.: No se guardaron todas las fotos. El límite es de 10 fotos de 20 MB cada una.
  Not every photo arrived, because the connection broke or the station was busy. Please add them again.: No llegaron todas las fotos, porque se cortó la conexión o la estación estaba ocupada. Añádalas de nuevo, por favor.
  Photos were not saved, because this station's storage is nearly full.: No se guardaron las fotos, porque la memoria de esta estación está casi llena.
  The photos that you sent before stay with the earlier report. Please add them again if they belong here.: Las fotos que envió antes quedan con el reporte anterior. Añádalas de nuevo si corresponden a este.
  "Photos cannot be added or removed: a later report from this device may say the opposite. If this one is true now, send a new report. To remove its photos, take the report back.": "No se pueden añadir ni quitar fotos: un reporte posterior de este dispositivo puede decir lo contrario. Si este es cierto ahora, envíe un reporte nuevo. Para quitar sus fotos, retire el reporte."
  "Photos cannot be added or removed: this report is too old to be counted, or was taken back. If it is still happening, send a new report.": "No se pueden añadir ni quitar fotos: este reporte es demasiado antiguo para contarse, o se retiró. Si sigue ocurriendo, envíe un reporte nuevo."
  This does not count yet. The station is waiting for its backup copy, and passes it on after that. Please tell the staff.: Esto aún no cuenta. La estación espera su copia de respaldo y lo enviará después. Avise al personal, por favor.
  Your earlier report is not at this station, and may still count. To correct it or take it back, join the Wi-Fi where you sent it.: Su reporte anterior no está en esta estación, y quizá siga contando. Para corregirlo o retirarlo, conéctese a la red Wi-Fi donde lo envió.
  The report may be in no event, so responders may never see its photos. Its first receipt says why, and lets you correct it.: Quizá el reporte no esté en ningún suceso, y nadie vea sus fotos. Su primer recibo dice por qué, y permite corregirlo.
  This reads as a question, an offer or a greeting, so it adds to no event. If something is wrong, correct the report and say what is happening.: Esto se lee como una pregunta, un ofrecimiento o un saludo, así que no suma a ningún suceso. Si algo va mal, corrija el reporte y diga qué está pasando.
  This reads as saying that something is over, or is not true. If it is still happening, correct the report and say so.: Esto se lee como que algo ya terminó o no es cierto. Si sigue ocurriendo, corrija el reporte y dígalo.
  The position that came with it is very far from here, or has latitude and longitude the wrong way round. Please check the place.: La posición que trae está muy lejos de aquí, o tiene la latitud y la longitud al revés. Revise el lugar, por favor.
  How many people need help? (optional): ¿Cuántas personas necesitan ayuda? (opcional)
  How deep is the water? (optional): ¿Hasta dónde llega el agua? (opcional)
  No water, or not sure: No hay agua, o no sé
  Up to the ankles: Hasta los tobillos
  Up to the knees: Hasta las rodillas
  Up to the waist: Hasta la cintura
  Up to the chest: Hasta el pecho
  Over the head: Por encima de la cabeza
  "People:": "Personas:"
  "Water:": "Agua:"
  "Notice from the responders:": "Aviso de los equipos de respuesta:"
  "Your call has left this station, and is on the responders' list.": "Su llamada de auxilio salió de esta estación y está en la lista de los equipos de respuesta."
  "Your call is not yet known to have left this station. The station keeps trying.": "Aún no se ha confirmado que su llamada haya salido de esta estación. La estación sigue intentándolo."
  "A responder has seen it. This does not mean that help is on its way.": "Alguien del equipo de respuesta la ha visto. Esto no significa que la ayuda esté en camino."
  "There is no word yet that anyone has seen it.": "Aún no hay noticia de que alguien la haya visto."
  "There is no word yet that anyone has seen your correction.": "Aún no hay noticia de que alguien haya visto su corrección."
  "There is no answer yet.": "Aún no hay respuesta."
  "Answer from the responders:": "Respuesta para usted:"
  "Time since it was written:": "Se escribió hace:"
  "Check for an answer to your call": "Ver si hay respuesta a su llamada"
  "What has become of your call": "Estado de su llamada de auxilio"
  "Write this code down. With it you can check later, from any device on this Wi-Fi. Whoever has it can read the answer.": "Anote este código. Con él podrá consultar más tarde, desde cualquier dispositivo en esta red Wi-Fi. Quien lo tenga podrá leer la respuesta."
  "Emergency staff read your report, with its photos, place and contact. It is kept until they delete the records of this emergency.": "El personal de emergencias lee su reporte, con sus fotos, su lugar y su contacto. Se guarda hasta que borren los registros de esta emergencia."
  "You ticked “Here, at this station”, and also typed what may be an address. The address is used if it is one. Emergency staff also see that you wrote from this station.": "Marcó «Aquí, en esta estación» y también escribió algo que puede ser una dirección. Si lo es, se usa la dirección. El personal de emergencias también ve que escribió desde esta estación."
  "Receipt": "Recibo"
  "This report was not read as a call for help, so expect no answer. If a life is in danger, send a new report, and tick that box.": "Este reporte no se entendió como una llamada de auxilio, así que no espere respuesta. Si hay una vida en peligro, envíe otro reporte y marque esa casilla."
  "Code of another receipt (optional)": "Código de otro recibo (opcional)"
  "Code on your receipt": "Código de su recibo"
  "Check now": "Consultar ahora"
  "No report at this station has that code. Check it, and that you are on the Wi-Fi where you sent your report. A code from an exercise ends with it.": "Ningún reporte de esta estación tiene ese código. Revíselo, y compruebe que está en la red Wi-Fi desde la que envió su reporte. El código de un simulacro deja de servir cuando este termina."
  "That exercise has ended, and this report was part of it. Nothing was sent. If this is a real emergency, press Send report below.": "Ese simulacro ha terminado, y este reporte era parte de él. No se envió nada. Si es una emergencia real, pulse Enviar reporte abajo."
  "The station cannot look it up just now. Please try again.": "La estación no puede consultarlo en este momento. Inténtelo de nuevo."
kinds:
  animal: Animales
  boat: Embarcación en peligro
  bridge: Puente caído
  building: Edificio dañado
  chemical: Derrame químico
  collapse: Derrumbe
  communications: Sin comunicaciones
  crash: Accidente
  death: Muertes
  debris: Escombros
  disease: Brote de enfermedad
  earthquake: Terremoto
  evacuation: Evacuación
  explosion: Explosión
  fire: Incendio
  flood: Inundación
  food: Falta comida
  fuel: Falta combustible
  gas: Fuga de gas
  landslide: Deslizamiento de tierra
  levee: Dique o presa
  medical: Ayuda médica
  missing: Persona desaparecida
  power: Sin electricidad
  rescue: Personas atrapadas
  road: Camino bloqueado
  security: Violencia o saqueo
  sewage: Aguas negras
  shelter: Falta refugio
  sinkhole: Socavón
  supplies: Faltan suministros
  tornado: Tornado
  tree: Árbol caído
  tsunami: Tsunami
  water: Falta agua potable
