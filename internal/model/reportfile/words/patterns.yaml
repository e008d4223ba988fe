# Patterns, in Go's syntax, for what a column's name or a cell says. They see its words in lower case, without accents or
# punctuation, with one space between them. ${name} stands for one of the parts. A pattern may be a list of alternatives.

parts:
  sender: caller|sender|from|reporter|requester|requestor|requestee|respondent|submitter|complainant|resident|citizen|customer|client|user|author|household|family|victim|remitente
  others: crew|team|unit|responder|officer|dispatch(er)?|volunteer|assigned|station|shelter|hospital|utility|neighbou?r|relative|friend|kin|someone|somebody|else|owner|landlord|they|them|their
  staff: taker|operator|staff|agent|enumerator|interviewer|interview|surveyor|assessor|inspector|clerk|collector|worker|office|agency|operador\w*|(taken|received|logged|entered|recorded|handled) by
  phone: phone|phonenumber|telephone|telefono|tel|mobile|cell|cellphone|celular|whatsapp|msisdn|number|no|num|numero|id|callback|call|back|contact|contacto|contactnumber|callbacknumber|callerid|callernumber|home|primary|main|best|alternate|alternative|secondary|other|what|is|the|a|s|of|to|or|de|del|su|votre|you|your|reach|enter|please|optional|required|if|any|info|details|data|group|incident|report|case|request|\d+|day|daytime|evening|night|preferred|personal|current|good|provide|give|us
  incident: incident|emergency|event|scene|problem|damage|hazard|incidente|emergencia
  accuracy: accuracy|precision|uncertainty
  notTheReport: \b(status|resolution|closed?|action|response|agency|department|location|address|place|photo|image|url|name|type|category|code|contact|user|author|profile|truth|supply)\b
  # What a column of counts may abbreviate. No other common word may begin one of these.
  shortened: injured|injuries|wounded|trapped|casualties|fatalities|unconscious|heridos|atrapados|blesses
  harmed: hurt|injured|injury|injuries|wounded|casualty|casualties|bleeding|unconscious|unresponsive|drowning|stranded|herid[oa]s?|lesionad[oa]s?|inconscientes?|blessee?s?|feridos?
  people: (you|we|they|anyone|anybody|someone|somebody|everyone|everybody|all|people|persons?|patient|victim|family|household|alguien|todos|personas?)
  ofScene: ^((incident|emergency|scene|location|address) )?
  total: (sub ?|grand )?total(s|es|e|aux)?|totaal|sum|suma|summe|somme|soma|gesamt\w*|insgesamt|jumlah|toplam|razem|kabuuan|tong( cong)?|итого|всего|всього|разом|合计|总计|合計|المجموع|average|count|number of

names:
  # Whose a column is.
  somebody: '\b(${sender}|${others})s?\b'
  somebodyElse: '\b(${others})s?\b'
  staff: '\b(${staff})s?\b'
  onlyStaff: '^(call )?(${staff}|dispatcher|volunteer)( (details|info|information))?( (\d+|jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec))*$'
  callersOwn: '\b(my|caller|reporter|sender|submitter|requester|requestee|respondent|informant|llamante|remitente)\b'
  home: '\bhome\b'
  formsOwn: '\b(start|background) geopoint\b|\b(device|tablet) (gps|location|position|lat|lon)'
  ofIncident: '\b(${incident}|happen\w*|occur\w*|paso|ocurrio)\b'
  notTheReport: '${notTheReport}'
  translation: '^(original|translation|translated)( (text|message))?$'
  response: '\b(status|state|estado|statut|resol\w+|closed?|action|response|assigned|crew|team|priority|updated?|modified|verified|approved|index|row|truth|export(ed)?|printed|generated|download(ed)?|extracted|refreshed|synced|as of|edit(ed)?|elapsed)\b'

  # The sender.
  bareNumber: '^(number|no|num|numero)$'
  notAnID: '\b((yes|si) no|(tel|telephone|phone|mobile|mob|cell|contact) (no|num|number))$'
  callersPhone: '^((${phone}|${sender})( |$))+$'
  phoneClause: '\b(where|which|that|so|we|on|at|with|without|incl(ude|uding)?|in case|digits|numbers only|format|e g|example|area code|country code|for (follow|updates|us|contact|call)\w*|donde|con|avec)\b.*'
  taker: '\b(device ?id|device|imei|submitt(ed ?by|er ?(id|name)))$'
  surveyor: '^(meta )?(username|phonenumber)$'
  person: '\b(reported ?by|caller)$'
  account: '(\b|_|user|sender|reporter|account|contact)id$|\buser ?name$'
  personsName: ['^((first|last|full|family|caller|resident|household|victim|patient|your) (s )?)?name$', '^(surname|nombre( completo)?|apellidos?|nom|prenom|requestee)$']
  forOthers: ['\bfor (others?|someone else|somebody else|another person)$', '\bon behalf\b']

  # Surveys.
  surveyApp: '^(uuid|submission ?(time|date)|submitted by|device ?id)$|instance ?id$'
  section: '\b(survey|assessment|report|section|group|grp|form|questions|info|information|check|checklist|evaluacion|encuesta|seccion|grupo|groupe)\b'
  noSubject: '^((${people}|any|yes|count|total|number|num|of|how|many|adults?|children|elderly|men|women|cuant[oa]s|combien)( |$))+$'
  wholeQuestion: '^(is|are|was|were|do|does|did|has|have|can|what|where|when|which|who|how|hay|tiene|que|donde) \w+ \w'
  openQuestion: '^(what|where|when|which|why|how|que|donde|cuando|cual|como)\b'
  choiceOfNone: '^(no|not|none|nobody|nadie|ningun[oa]?|sin|aucun|unknown|unsure|don t|do not)\b'
  need: '^needs? (\w+( \w+)?)$'

  # The place.
  scene:
    - >-
      ^((where|donde|is|was|are|did|does|do|it|this|that|the|of|at|exactly|exact|happen(ed|ing)?|occur(red)?|take|took|needed|help|address|streetaddress|street|full|location|locationname|description|name|place|placename|landmark|line|\d+|${incident}|rescue|site|pickup|victim|patient|report|case|service|request|sr|ticket|call|complaint|issue|direccion|lugar|ubicacion|esta|es|fue|paso|ocurrio|el|la|de|del|adresse|lieu)(
      |$))+$
  postal: '\b(address|direccion|adresse)$'
  furtherLine: '\b(line )?[2-9]$'
  describes: '\b(landmark|description|details|name|directions|reference|referencia)\b'
  houseNumber: '${ofScene}((house|street|building) (number|no|num)|numero (exterior|de casa)|num ext)$'
  street: '${ofScene}(street( name| and number)?|road( name)?|calle( y numero)?|rue|domicilio|address line 1)$'
  streetSide: '${ofScene}street (pre ?)?dir(ection)?$'
  streetType: '${ofScene}street (type|suffix)$'
  flat: '${ofScene}((apt|apartment|flat|suite|lot|room|apto|apartamento|depto)( (suite|number|no|num))*|numero interior)$'
  unit: '${ofScene}((apt|apartment|flat|suite) )?unit( (suite|number|no|num))*$'
  town: '${ofScene}(city( (or )?town)?|town( (or )?city)?|municipality|village|locality|hamlet|settlement|neighbou?rhood|ciudad|pueblo|localidad|ville)$'
  ofATown: '^((in|which|what|name|of|the|address) )*(city|town|village|community|commune|suburb)( (name|and|or|state|province|zip|town|village|are|is|it|you|in))*$'
  postcode: '${ofScene}(zip( ?code)?|(zip )?post(al)?( zip)? ?code|(codigo|code) postal)$'
  # A place that is where help is needed, one that is not the sender's, and one that is only the sender's.
  victims: '\b(${incident}|happen\w*|occur\w*|paso|ocurrio|rescue|help|assistance|need\w*|trapped|stranded|victim|patient|pickup)\b'
  another: '\b(persons?|people|those|someone|somebody)\b'
  informant: '\b(report|call|submit|complet|fill|mak)\w*ing\b'
  own: '\b(your|home|mailing|billing|permanent|contact|${sender})\b'
  # A position that only tells by which way a message came.
  ofNetwork: '\b(tower|cell ?site|ip|ipaddress|geoip)\b'
  ofARegion: '\b(centroid|zip|zipcode|postcode|postal|county|parish|city|state|country|tract)\b'
  # The words of a position's name that say nothing of whose it is, and those that let it be the scene's.
  coordinate: '\b(lat\w*|lon\w*|lng|x|y|\d+|dd|dms|deg\w*|decimal|wgs\w*|[nsew]|north|south|east|west|oeste|ouest|norte|sur|sud|in|of|de)\b'
  mayBePin: 'gps|geo|coord|loca|posi|ubica|\b(${incident}|${sender}|${people}|\w+ed|actual|final|survivor|structure|point|pin|map|fix|where|donde|here|place|site|address|addr|house|building|property|report|call|request|case|rescue|pickup|patient|attributes|properties|fields|data)\b'
  westOrSouth: '\b(w|west|oeste|ouest|s|south|sur|sud)$'
  eitherSide: '\b(e|east|n|north)\b'
  latFirst: '\blat\w* ?(and |y )?(lon|lng)|^geolocation$'
  accuracy: '${accuracy}|\bacc\b'
  lonFirst: '(lon|lng)[a-z]* ?lat'

  # Time and direction.
  halfOfDay: '^(a ?m (or )?p ?m|meridiem|half( of (the )?day)?)$'
  direction:
    - '^((message|msg|sms|text|call) )?(direction|folder|box|in(bound|coming)? (or )?out(bound|going)?|sent (or )?received|received (or )?sent)$'
    - '^(msg|sms|mms) type$'
    - '^((direccion|tipo|sentido|sens|type) (del?|du) (mensaje|message|sms)|sentido|sens)$'
  codedDirection: '^((is )?(from me|out(going|bound)|in(coming|bound))|msg box)$'
  messageType: '^((message|msg|sms) )?type$'
  ticksIncoming: '^(is )?in(coming|bound)$'
  ticksOutgoing: '^(is )?(from me|out(going|bound))$'

  # Questions. A yes answers `danger`; a yes, a count or a description `harm`; only a yes `urgency`; and a no `safety`.
  danger:
    - '\b(danger|endangered|peligro|perigo|danje|peril|life or death|vida o muerte|life (threat\w*|safety)|(life|lives|vidas?|vies?) (\w+ ){0,2}(risk|stake|threatened|riesgo|jeu))\b'
    - '\b((risk|threat) (to|of) (life|lives|death)|riesgo (de|para la) (vida|muerte)|(riesgo|urgence) vitale?|trapped|entrap\w+|atrapad[oa]s?|piegee?s?|sos)\b'
    - '\b((needs?|requires?|awaiting|necesitan?|requieren?) (\w+ |to be )?(rescued?|rescuing|rescate|rescatad[oa]s?)|rescue (needed|required|requested))\b'
  harm:
    - '\b(${harmed}|not breathing|medical emergency|emergencia medica|urgence medicale)\b'
    - '\b(needs?|requires?|necesitan?|requieren?|besoin d) (\w+ )?(ambulance|ambulancia|doctor|medical (help|attention|care|aid|assistance))\b'
    - '\b(ambulance|medical (help|attention|care|aid|assistance)) (needed|required|requested)\b'
    - '\b(${people} (\w+ )?(stuck|buried|dying)|(anyone|anybody|someone|somebody|people|persons) missing)\b|^((number|num) (of )?)?missing$'
  urgency:
    - '^((is|this|it|an?|es|una|est|ce|c|une) )*(emergency|urgent|emergencia|urgente|urgencia|urgence)$'
    - '\b(immediate|urgent|emergency) (help|assistance) (needed|required)$|\bneeds? (immediate|urgent|emergency) (help|assistance)$'
  safety:
    - '^((is|are|estan?) )?((the|your) )?((${people}|and|your) )*(safe|unharmed|accounted for|conscious|breathing|a salvo)(( right)? now)?$'
    - '^((is|are|estan?) )?(${people} )+(ok|okay|alright|bien)$'
  wellbeing: '\b(${people}|members|residents|occupants)\b.*\b(safe|ok|okay|unharmed|accounted for)\b'
  noQuestion: '\b(type|kind|level|zone|notes?|comments?|remarks?|description|details|tipo|nivel|zona|niveau)\b'
  anyKind: '\b(any|algun|cualquier) (kind|type|tipo)\b'
  reversed: '\b(out of|no|not|non|never|free|safe|past|fuera de|sin|libre|hors)( \w+)? (danger|peligro|peril|life|trapped|atrapad\w+|risk|riesgo)\b'
  notOfPeople:
    - '\b(no|not|non|nobody|without|free of|sin|sans) (one |\w+ly )?(${harmed})\b'
    - '\b(animals?|pets?|livestock|wildlife|stranded (vehicles?|cars?)|filed|names?|nombres?|ages?|date|code|id|insurance|claim|previous|prior|past)\b'

cells:
  # Answers.
  "yes": '^(true|yes|y|t|x|on|checked|si|oui|wi|verdadero|vrai)$'
  "no": '^(false|no|n|f|off|unchecked|non|falso|faux)$'
  denial: '^(no|not|none|nobody|no one|noone|sin|nadie|ninguno|aucun|pas de|personne)( (is|are|in|at|en|a|any|immediate|current|currently|life|lives|to|danger|risk|threat|threatening|peligro|riesgo|now|right|present|this|the|time|moment))*$'
  reservation: '\b(but|except|unless|though|although|however|yet|yes|si|oui|maybe|may|might|could|possibly|probably|think|hope|sure|unsure|know|unknown|unclear|unconfirmed|pero|mais|quizas?|se)\b'
  peril: '\b(trap|stuck|strand|injur|hurt|bleed|missing|unconscious|drown|rescue|help|inside|atrapad|herid|ayuda|piege|blesse)'
  # What people cry for help in languages that are written in Latin letters. The reader cannot tell one such word from a name.
  cry:
    - '^(hilfe|hjelp|hj[aæ]lp|apua|appi|aiuto|soccorso|socorro|auxilio|ajuda|ajutor|secours|sekou|anmwey?|pomocy?|ratunku|upomoc|segitseg|imdat|yardim edin|ndihme)$'
    - '^(saklolo|tulong|tabang|tolong|cuu( toi| voi)+|saidia|msaada|nisaidie|gargaar|caawi|taimako|bachao|tasukete|fesoasoani|kokua)$'
  negated: '^(no|not|none|nobody|nadie|sin|aucun|pas)( \w+){1,3}$'
  harmless:
    - >-
      ^(no|nope|negative|none|nobody|not|nil|zero|0|ningun[oa]?|nadie|sin|aucun|pas de|unknown|desconocido|unsure|don t|do not|un(injured|hurt|harmed))(
      (one|is|are|was|were|got|hay|hubo|se|known?|sure|reported|apparent|applicable|visible|so far|problems?|(just |only )?property damage( only)?|${harmed}))*$
    - '^(${people} )+((is|are|estan?) )?(fine|ok|okay|safe|well|bien)$'
  unsafe: '^(no|not)\b|\b(not (\w+ )?(safe|ok|okay)|unsafe|in danger|en peligro)\b'
  noHarm: ['^(no|not|nobody|no one|sin) ((is|was) )?(problems?|${harmed})$', '^((${people}|i|have|has|ve|just|already) )*(were|was|been|got)( all)? rescued$']

  # What stands in for a sender who is not known, and what says what the sender is, but not who.
  nobody:
    - >-
      ^(the )?((caller|number|name|id|user|call|phone|numero|appel|llamada) )*(withheld|private|blocked|restricted|unknown|unk|anon|anonymous( ?user)?|unavailable|hidden|redacted|suppressed|refused|declined|guest|none|nil|n
      a|tbd|out of area|walk in|(not|no) \pL+( \pL+)*|\pL+ not found|anonim[oa]|desconocid[oa]|privad[oa]|ocult[oa]|restringid[oa]|sin \pL+|anonyme?|inconnue?|masque|prive|cache|enkoni)(
      (caller|number|name|id|user|call|phone))*$
  role:
    - >-
      ^((a|an|the|local|concerned|general|private|un|una) )*(member of (the
      )?)?(resident|citizen|public|community|neighbou?r|family|relative|friend|self|victim|survivor|witness|bystander|passer
      ?by|owner|homeowner|tenant|occupant|parent|mother|father|son|daughter|spouse|wife|husband|driver|visitor|evacuee|caller|customer|other|volunteer|staff|police|officer|responder|dispatch(er)?|operator|admin|system|web|sms|app|hotline|residente|ciudadan[oa]|vecin[oa]|familiar|testigo|voluntari[oa]|habitant|citoyen|voisin|temoin|benevole)s?(
      (member|officer|user))?$

  # How a message came or went.
  channel: '^((in|out)(bound|coming|going|box)?|received|sent|missed|entrante|saliente|recibido|enviado|sms|mms|text|message|call|phone|voice|voicemail|e ?mail|web|online|app|chat|whatsapp|radio|walk in| )+$'
  outgoing: '^((sms|mms|text|message|mensaje|call|llamada) )?(out(bound|going|box)?|sent|saliente|enviad[oa]s?|envoyes?|sortant)( (sms|mms|text|messages?|api|reply|auto|call|items))*$'
  saysOutgoing: '\b(out(bound|going|box)|sent|saliente|enviad[oa]s?|envoyes?|sortant)\b'
  startsIncoming: '^((sms|mms|text|message|mensaje|call|llamada) )?(in(bound|coming|box)|received|entrante?|recibid[oa])\b'
  knownDirection: ['\b(in(bound|coming|box)|received|missed|entrante?|recibid[oa]s?|recus?)\b|^in$|^\d{2,3}\b', '^((north|south|east|west|bound|norte|sur|este|oeste) ?)+$|^[nsew]{1,3}b?$']

  # What stands for the cell above, what may, and what points to some other row.
  ditto: '^(ditto|dito|idem|ibid|ibidem|((the )?same )?(as|see) (the )?(above|previous|prev)( (row|line|entry))?|same as (last|before)|(igual|lo mismo) que (arriba|el anterior)|comme ci dessus|(wie|siehe) oben|同上|то же)$'
  maybeDitto: '^((the )?same( (address|place|caller|number|phone|location|house))?|saa|do|igual|(lo |el |la )?mism[oa]|pareil|s o)$'
  otherRow: '^(the )?same (\w+ ){0,3}(above|previous|prev|preceding|last)( \w+)?$|^(same as|see|as) (row|line|no|number|entry|call|id|ticket)? ?\d+( above)?$'

  # A row that sums up the others, or ends the page.
  total: '^((the|overall|daily|weekly|running|page) )?(${total})( (\d+|of|for|the|all|today|day|shift|week|page|so far|general|number|calls?|reports?|requests?|rows?|records?|cases?|people|households?|trapped|${harmed}))*$'
  hasTotal: '(^| )(${total})( |$)'
  footer: '^(page \d+( of \d+)?|end of (the )?(report|log|list|file)|\d+ (rows?|records?)( (selected|affected|found|exported))?|(exported|generated|printed) (on|at|by) .*)$'

  # What shows an unknown column's cells to be addresses.
  address: '^\d+\w? (\w+ ){1,4}(st|street|rd|road|ave|avenue|ln|lane|dr|drive|blvd|way|ct|court)\b|^(\d+ )?(calle|avenida|rua|rue|via|jalan|jl) \w|(strasse|straße|straat|weg) \d'
  # What an accuracy says that is known to be poor.
  inexact: 'accura|exact|precis|good'
