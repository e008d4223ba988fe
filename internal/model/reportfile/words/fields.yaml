# The names by which a column is found for each field. They also tell which row is the header.
#
# names:  whole names, best first, in lower case, without accents, spaces or punctuation.
# like:   a pattern for further names, unless they match `unlike`. Patterns are described in patterns.yaml.

id:
  names: uuid guid uniqueid uniquekey identifier serial serialnumber number no num reference ref folio numero postid metainstanceid instanceid key globalid objectid
reporter:
  names: >-
    reporterid deviceid device senderid sender userid user username author reportedby submittedby caller from contactid submitterid submittername imei accountid
    remitente usuario expediteur
phone:
  names: phonenumber callerid callernumber telephone tel mobile msisdn contactnumber callback callbacknumber telefono celular contactno
  like: '\b(phone|telephone|telefono|mobile|cell|cellphone|celular|whatsapp|msisdn)( (number|no|num))?( \d)?$|^(phone|telephone|numero de tel\w*)\b|^tel (no|number)$'
  unlike: '\b(office|agency|department|enumerator|operator|staff|type|has|have|source)\b'
contact:
  names: contactinfo contactdetails email contacto
producer:
  names: producerid cloudlet cloudletid
received:
  names: receivedat
date:
  names: >-
    createddate createdate creationdate datecreated daterequested requesteddate datereported reporteddate datereceived receiveddate dateopened openeddate opendate
    datesubmitted submitteddate postdate fecha submissiondate sentdate dateadded datelogged
  like: '^date (of )?(the )?(incident|report|call|event|request)'
time:
  names: >-
    timestamp datetime createdat created createdtime requesteddatetime reportedat reported submittedat submitted sentat opened when fechahora fechayhora hora heure
    starttime start submissiontime datesent horodateur marcatemporal dateandtime
  like: '^(date and )?time (of )?(the )?(incident|report|call|event|request|received)'
timezone:
  names: tz utcoffset
title:
  names: subject headline summary titulo asunto titre
text:
  names: description message details body content report narrative unstructureddescription fulltext texto descripcion mensaje texte tweet problem
  like: '\b(describe|description|details|narrative|descripcion|describa|decrivez|happened|happening|que (paso|ocurrio|sucede))\b|^detail \w+$'
  unlike: '${notTheReport}'
notes:
  names: comment comments note remarks observations observaciones comentarios commentaire
  like: '^(any )?(other|additional|further) (comments|notes|remarks|needs?|information)$|^needs? others?$'
tags:
  names: >-
    tag hashtags categories category categoriestag categoriescategorytitle servicename type kind labels keywords nature etiquetas categoria categorias categorie tipo
    need needs
  like: >-
    ^((what )?(type|kind|nature|category)|tipo) (of |de |d )?(the )?(incident|emergenc|problem|event|damage|hazard|report|request|need|help|assistance|solicitud|ayuda)|^(emergency|event|damage|hazard|need|help|assistance|req)
    (type|category)$|^sub ?(type|category)$
department:
  names: recordtype agency agencyresponsible ownerdepartment division
danger:
  names: lifeindanger lifethreatening
place:
  names: address streetaddress fulladdress locationname locationdescription placename landmark location where direccion lugar ubicacion adresse lieu
  like: '^(where|donde)\b|\bwhere (is|are|should)\b|^(location|address) (of\b|\d$)|^(${incident}|${sender}|${staff}|home|patient|rescue|site|exact|current|pickup)( s)? (address|location)$|^(place|location|address) (of )?(the )?(${incident})$'
  unlike: '\b(user|author|profile|truth|from)\b'
position:
  names: coordinates coords latlon latlng latlong geopoint geolocation gps geometry geom thegeom wkt point coordenadas
  like: '\b(coords|coordinates|coordenadas|coordonnees|gps|geojson|geopoint|wkt)$|\blat\w* (and |y )?(lon|lng)|\b(lon|lng)\w* ?lat'
  unlike: '^truth|\b(has|have|${accuracy})\b'
accuracy:
  names: accuracym locationaccuracym locationaccuracy horizontalaccuracy precision acc radius
  like: '\b(${accuracy})\b|\b(gps|location|position|horizontal) (error|radius)\b'
  unlike: '\b(vertical|altitude|time|date|truth)\b'
photos:
  names: photo photofile images image picture foto fotos mediaurl
