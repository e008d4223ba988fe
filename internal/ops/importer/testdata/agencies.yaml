# Files as agencies, survey tools and gateways save them, written and labelled by a model. A report is written as
# reporter | text | tags | place | pin | contact | remarks, with ! before it if it must reach a commander.

a plea under an unknown name:
  file: |
    Phone,Address,Category,Action needed
    504-555-0101,10 Elm St,Flood,"Send a boat, two people trapped in the attic"
    504-555-0111,70 Oak St,Tree,
  want:
    - "! 5045550101 | Send a boat, two people trapped in the attic | Flood | 10 Elm St | | 504-555-0101 |"
    - "5045550111 | | Tree | 70 Oak St | | 504-555-0111 |"
a plea in a list of objects:
  file: |
    [{"id": 71, "description": "Water in the yard", "address": "12 Elm St", "comments": [{"author": "resident", "text": "Now we are trapped in the attic"}]}]
  want:
    - "! | Water in the yard. Now we are trapped in the attic | | 12 Elm St | | |"
a note beside a bare plea:
  file: |
    Phone,Address,Message,Notes
    504-555-0101,10 Elm St,Help,Possible false alarm
  want:
    - "! 5045550101 | Help. Possible false alarm | | 10 Elm St | | 504-555-0101 |"
a note beside a foreign plea:
  file: |
    Phone,Message,Notes
    504-555-0101,"Nandito po kami sa bubong, saklolo",The caller was calm and the line was bad so we took the message
  want:
    - "! 5045550101 | Nandito po kami sa bubong, saklolo. The caller was calm and the line was bad so we took the message | | | | 504-555-0101 |"
the address of those in need:
  file: |
    Your name,Phone number,Your address,Address of person needing rescue,Message
    Ann,504-555-0100,10 Elm St,80 Oak St,Two people are trapped
  want:
    - "! 5045550100 | Two people are trapped | | 80 Oak St | | 504-555-0100 | Your address: 10 Elm St"
two addresses that no name ranks:
  file: |
    Phone,Address,Where are you now?,Message
    504-555-0100,12 Elm St,82 Oak St,Two people are trapped
  want:
    - "! 5045550100 | Two people are trapped | | 12 Elm St or 82 Oak St | | 504-555-0100 |"
a relative's address:
  file: |
    Phone,Your address,Where does your relative live?,Message
    504-555-0100,12 Elm St,82 Oak St,My aunt is trapped
  want:
    - "! 5045550100 | My aunt is trapped | | 82 Oak St or 12 Elm St | | 504-555-0100 |"
their address:
  file: |
    Phone,Address,Their address,Message
    504-555-0100,12 Elm St,82 Oak St,My aunt is trapped
  want:
    - "! 5045550100 | My aunt is trapped | | 12 Elm St or 82 Oak St | | 504-555-0100 |"
a home and a present place:
  file: |
    Phone,Home address,Current location,Message
    504-555-0100,12 Elm St,Roof of Egret School,We are trapped
  want:
    - "! 5045550100 | We are trapped | | Roof of Egret School | | 504-555-0100 | Home address: 12 Elm St"
questions for names:
  file: |
    Timestamp,What is your name?,What is your phone number?,What is your address?,What is your emergency?
    9/14/2026 13:05:00,Ann,504-555-0101,12 Elm St,We are trapped and need a boat
    9/14/2026 13:06:00,Bo,504-555-0102,88 Oak St,A tree fell on the garage roof
  want:
    - "! 5045550101 | We are trapped and need a boat | | 12 Elm St | | 504-555-0101 | What is your name?: Ann"
    - "5045550102 | A tree fell on the garage roof | | 88 Oak St | | 504-555-0102 | What is your name?: Bo"
two open questions:
  file: |
    Timestamp,Full name,Best number to reach you,Where do you live?,How can we help?,Anything else we should know?
    9/14/2026 13:05:00,Ann,504-555-0101,12 Elm St,We are trapped and need a boat,The gate code is 4471
    9/14/2026 13:06:00,Bo,504-555-0102,88 Oak St,A tree fell on the garage roof,We have two big dogs
  want:
    - "! | We are trapped and need a boat. The gate code is 4471 | | 12 Elm St | | 504-555-0101 [Best number to reach you] |"
    - "| A tree fell on the garage roof. We have two big dogs | | 88 Oak St | | 504-555-0102 [Best number to reach you] |"
a form of short answers:
  file: |
    Submitted,Full name,Cell,Property,Situation,People
    9/14/2026 13:05:00,Ann,504-555-0101,12 Elm St,Trapped upstairs,3
    9/14/2026 13:06:00,Bo,504-555-0102,88 Oak St,Tree down,1
  want:
    - "! 5045550101 | Trapped upstairs | | 12 Elm St | | 504-555-0101 | People: 3"
    - "5045550102 | Tree down | | 88 Oak St | | 504-555-0102 | People: 1"
a dispatch system's names:
  file: |
    CAD_EVENT,CALL_DT,NATURE_CD,LOC_TXT,XSTREET,MUNI,CLR_NM,CLR_PH,CMNTS,DISPO
    F260914001,2026-09-14 13:05,WATER RESCUE,12 ELM ST,OAK ST,DUNLOW,LEE ANN,5045550101,3 SUBJS TRAPPED IN ATTIC WATER RISING,OPEN
    F260914002,2026-09-14 13:09,TREE DOWN,88 OAK ST,PINE ST,OSTEND,RAY BO,5045550102,TREE ACROSS DRIVEWAY NO INJURIES,CLOSED
  want:
    - "! | WATER RESCUE. 3 SUBJS TRAPPED IN ATTIC WATER RISING | | 12 ELM ST | | 5045550101 [CLR_PH] | XSTREET: OAK ST; CLR_NM: LEE ANN; CAD_EVENT: F260914001; MUNI: DUNLOW; DISPO: OPEN"
    - "| TREE DOWN. TREE ACROSS DRIVEWAY NO INJURIES | | 88 OAK ST | | 5045550102 [CLR_PH] | XSTREET: PINE ST; CLR_NM: RAY BO; CAD_EVENT: F260914002; MUNI: OSTEND; DISPO: CLOSED"
ticks that repeat their labels:
  file: |
    Name,Phone,Address,Message,Food,Water,Medicine,Shelter,Boat
    Bo Ray,504-555-0101,14 Oak St,Tree on the fence,,Water,,,
    Ann Lee,,12 Elm St,We are trapped in the attic,Food,Water,Medicine,Shelter,Boat
    Di Fox,504-555-0104,18 Ash St,Power is out here,Food,,,,
  want:
    - "5045550101 | Tree on the fence | | 14 Oak St | | 504-555-0101 | Water: Water"
    - "! | We are trapped in the attic | | 12 Elm St | | | Food: Food; Water: Water; Medicine: Medicine; Shelter: Shelter; Boat: Boat"
    - "5045550104 | Power is out here | | 18 Ash St | | 504-555-0104 | Food: Food"
a joined log with other names:
  file: |
    Time,Name,Phone,Address,Message
    2026-09-14 10:00,Bo Ray,504-555-0101,14 Oak St,Tree on the fence
    When,What happened,Tel,Where,Caller name
    2026-09-14 22:00,Two people trapped in the attic,504-555-0102,12 Elm St,Ann Lee
  want:
    - "5045550101 | Tree on the fence | | 14 Oak St | | 504-555-0101 |"
    - "! 5045550102 | Two people trapped in the attic | | 12 Elm St | | 504-555-0102 |"
two stray quotes:
  file: |
    Time,Phone,Message,Address
    2026-09-14 10:00,504-555-0101,"Help us we are trapped,12 Elm St
    2026-09-14 10:01,504-555-0102,Trapped in the attic with a baby,14 Oak St
    2026-09-14 10:02,504-555-0103,We are trapped and the water is at 30",16 Pine St
  want:
    - "! 5045550101 | \"Help us we are trapped | | 12 Elm St | | 504-555-0101 |"
    - "! 5045550102 | Trapped in the attic with a baby | | 14 Oak St | | 504-555-0102 |"
    - "! 5045550103 | We are trapped and the water is at 30\" | | 16 Pine St | | 504-555-0103 |"
namesakes with two phones:
  file: |
    Time,Reporter,Phone,Address,Message
    2026-09-14 10:00,Maria,504-555-0101,12 Elm St,We are trapped in the attic
    2026-09-14 11:00,Maria,504-555-0199,,We have been rescued and are all safe
  want:
    - "! 5045550101 | We are trapped in the attic | | 12 Elm St | | 504-555-0101 | Reporter: Maria"
    - "5045550199 | We have been rescued and are all safe | | | | 504-555-0199 | Reporter: Maria"
senders that are no devices:
  file: |
    Time,From,Address,Message
    2026-09-14 12:00,911,88 Oak St,We are trapped on the roof
    2026-09-14 13:00,Station 4,,We have been rescued and are all safe
    2026-09-14 13:10,88202,,Tree down
  want:
    - "! | We are trapped on the roof | | 88 Oak St | | | From: 911"
    - "| We have been rescued and are all safe | | | | | From: Station 4"
    - "| Tree down | | | | | From: 88202"
a hotline's own number:
  file: |
    From,To,Body,Status,SentDate,Direction
    +15045550101,+15045550000,We are trapped upstairs at 12 Elm St,received,2026-09-14T13:05:00-05:00,inbound
    +15045550177,+15045550000,"We were rescued from 12 Elm St, all safe now",received,2026-09-14T13:25:00-05:00,inbound
  want:
    - "! 5045550101 | We are trapped upstairs at 12 Elm St | | | | +15045550101 | To: +15045550000"
    - "5045550177 | We were rescued from 12 Elm St, all safe now | | | | +15045550177 | To: +15045550000"
a gateway's two unknown numbers:
  file: |
    Destination,Originator,Content,Timestamp
    +15045550000,+15045550101,We are trapped upstairs at 12 Elm St,2026-09-14 13:05
    +15045550000,+15045550177,"We were rescued from 12 Elm St, all safe now",2026-09-14 13:25
  want:
    - "! | We are trapped upstairs at 12 Elm St | | | | +15045550101 [Originator] | Destination: +15045550000"
    - "| We were rescued from 12 Elm St, all safe now | | | | +15045550177 [Originator] | Destination: +15045550000"
an address in parts:
  file: |
    Number,Street,City,Zip,Message
    130,T Street,Dunlow,70041,We are trapped on the roof
    23,Highway 23,Dunlow,70041,We are trapped on the roof
    12,Ostend Rd,Ostend,70060,Tree on the fence
  want:
    - "! | We are trapped on the roof | | 130 T Street, Dunlow 70041 | | |"
    - "! | We are trapped on the roof | | 23 Highway 23, Dunlow 70041 | | |"
    - "| Tree on the fence | | 12 Ostend Rd, Ostend 70060 | | |"
a house's number under a sign:
  file: |
    House #,Street,Message
    12,Vine St,Family trapped on roof
  want:
    - "! | Family trapped on roof | | 12 Vine St | | |"
other questions of safety:
  file: |
    Phone,Address,Message,Is everyone in your household safe?,Rescue,Can you get out?,Do you have power?,Pets
    504-555-0100,10 Elm St,Street flooded,No,No,Yes,No,Yes
    504-555-0101,11 Elm St,Street flooded,Yes,Yes,Yes,No,Yes
    504-555-0102,12 Elm St,Street flooded,Yes,No,No,No,Yes
    504-555-0103,13 Elm St,Street flooded,Yes,No,Yes,No,Yes
  want:
    - "! 5045550100 | Street flooded | | 10 Elm St | | 504-555-0100 | Do you have power?: No; Pets: Yes"
    - "! 5045550101 | Street flooded | | 11 Elm St | | 504-555-0101 | Do you have power?: No; Pets: Yes"
    - "! 5045550102 | Street flooded | | 12 Elm St | | 504-555-0102 | Do you have power?: No; Pets: Yes"
    - "5045550103 | Street flooded | | 13 Elm St | | 504-555-0103 | Do you have power?: No; Pets: Yes"
a danger that is not known:
  file: |
    Phone,Address,Message,Life in danger?
    504-555-0100,9 Oak St,Fence down,No
    504-555-0110,10 Elm St,The line went dead,Unknown
    504-555-0111,11 Elm St,The line went dead,?
    504-555-0112,12 Elm St,Shed down,
  want:
    - "5045550100 | Fence down | | 9 Oak St | | 504-555-0100 |"
    - "! 5045550110 | The line went dead | | 10 Elm St | | 504-555-0110 |"
    - "! 5045550111 | The line went dead | | 11 Elm St | | 504-555-0111 |"
    - "5045550112 | Shed down | | 12 Elm St | | 504-555-0112 |"
a first word like a ditto:
  file: |
    Time,Phone,Message
    2026-09-14 13:00,504-555-0121,The power is out on Pine St
    2026-09-14 13:05,504-555-0122,"Dito po kami sa bubong, saklolo"
  want:
    - "5045550121 | The power is out on Pine St | | | | 504-555-0121 |"
    - "! 5045550122 | Dito po kami sa bubong, saklolo | | | | 504-555-0122 |"
households in a repeated group:
  file: |
    {"count": 1, "results": [{"_id": 4411, "start": "2026-09-14T13:05:11.123-05:00", "description": "Street under water", "_uuid": "0b1c-22", "_geolocation": [29.3512, -89.9512], "household": [{"household/address": "12 Reed St", "household/trapped": "no", "household/gps": "29.3512 -89.9512 0 5"}, {"household/address": "340 Reed St", "household/trapped": "yes", "household/gps": "29.3712 -89.9312 0 5"}]}]}
  want:
    - "| Street under water | | | 29.3512 -89.9512 | |"
    - "| Street under water | | 12 Reed St | 29.3512 -89.9512 5 | |"
    - "! | Street under water | | 340 Reed St | 29.3712 -89.9312 5 | |"
a survey's line:
  file: |
    SubmissionDate,description,road_gps,KEY
    2026-09-14T10:00:00.000Z,The road is flooded,29.40 -89.9 0.0 0.0;29.42 -89.9 0.0 0.0;,uuid:1
  want:
    - "| The road is flooded | | | 29.40999 -89.9 1113 | |"
a help desk's export:
  file: |
    Ticket ID,Subject,Requester,Requester email,Status,Priority,Created at,Latest comment,Service address,Municipality,Postal code
    48211,Flooding,Ann Lee,ann@example.org,Open,Urgent,2026-09-14 13:05,Water is up to the stairs and my husband cannot walk,12 Elm St,Ostend,70060
    48212,Debris,Bo Ray,bo@example.org,Solved,Low,2026-09-14 13:15,Picked up by the county crew today,88 Oak St,Dunlow,70041
  want:
    - "! | Flooding. Water is up to the stairs and my husband cannot walk | | 12 Elm St, Ostend 70060 | | | Requester: Ann Lee; Requester email: ann@example.org"
    - "| Debris. Picked up by the county crew today | | 88 Oak St, Dunlow 70041 | | | Requester: Bo Ray; Requester email: bo@example.org"
a sheet with no free text:
  file: |
    Name,Phone,Address,Water level,Mobility,Needs boat
    Ann Lee,504-555-0101,12 Elm St,Chest high,Bedridden,Y
  want:
    - "5045550101 | | needs boat | 12 Elm St | | 504-555-0101 | Water level: Chest high; Mobility: Bedridden"
a status that pleads:
  file: |
    Name,Phone,Address,Notes,Status
    Ann Lee,504-555-0101,12 Elm St,Two adults,Needs rescue
    Bo Ray,504-555-0102,88 Oak St,One adult,Safe
  want:
    - "! 5045550101 | Two adults | | 12 Elm St | | 504-555-0101 | Status: Needs rescue"
    - "5045550102 | One adult | | 88 Oak St | | 504-555-0102 |"
the caller's parts and the scene's:
  file: |
    Caller name,Street,City,Zip,Location of emergency,Details
    Ann Lee,12 Elm St,Dunlow,70041,570 Myrtle St,My mother is trapped
  want:
    - "! | My mother is trapped | | 570 Myrtle St | | | Street: 12 Elm St; City: Dunlow; Zip: 70041"
a pin beside another's address:
  file: |
    Your name,Latitude,Longitude,Address of person needing help,Details
    Ann Lee,29.61,-89.64,570 Myrtle St,My mother is trapped
  want:
    - "! | My mother is trapped | | 570 Myrtle St | | |"
two columns of sentences:
  file: |
    type,q1,q2
    fire,the old mill is burning,we have sent two crews
  want:
    - "| the old mill is burning. we have sent two crews | fire | | | |"
a question about anyone:
  file: |
    ID,Start time,Completion time,Email,Name,Who needs help?,Where are they?,Your location,Is anyone unable to leave?,Describe the situation
    1,9/14/26 13:05:00,9/14/26 13:07:00,anonymous,,My mother,"Behind the Egret School, blue house",12 Elm St,Yes,Water in the house
    2,9/14/26 13:15:00,9/14/26 13:17:00,anonymous,,Me,88 Oak St,88 Oak St,No,Fence down
  want:
    - "! | Water in the house | | Behind the Egret School, blue house | | anonymous | Your location: 12 Elm St; Completion time: 9/14/26 13:07:00; Who needs help?: My mother"
    - "| Fence down | | 88 Oak St | | anonymous | Your location: 88 Oak St; Completion time: 9/14/26 13:17:00; Who needs help?: Me"
a row with no text:
  file: |
    Submission Date,First Name,Last Name,Address - Street Address,Address - Street Address Line 2,Address - City,Address - State / Province,Address - Postal / Zip Code,What do you need?,Comments
    "Sep 14, 2026",Ann,Lee,120 Main St,Apt 4,Ostend,LA,70060,"Rescue, Medicine",
    "Sep 14, 2026",Bo,Ray,88 Oak St,,Dunlow,LA,70041,Food,Thanks
  want:
    - "| | Rescue, Medicine | 120 Main St, Ostend 70060 | | | Address - Street Address Line 2: Apt 4"
    - "| Thanks | Food | 88 Oak St, Dunlow 70041 | | |"
a plea in a tag:
  file: |
    Phone,Address,Need,Notes
    504-555-0100,12 Elm St,Rescue,Neighbours are all safe
    504-555-0101,14 Elm St,Food,ok
  want:
    - "! 5045550100 | Neighbours are all safe | Rescue | 12 Elm St | | 504-555-0100 |"
    - "5045550101 | ok | Food | 14 Elm St | | 504-555-0101 |"
a tower's position:
  file: |
    Time,From,Body,Tower Lat,Tower Lon
    2026-09-14 13:05,+15045550101,We are trapped at 12 Elm St,29.61,-89.64
  want:
    - "! 5045550101 | We are trapped at 12 Elm St | | | | | Tower Lat: 29.61; Tower Lon: -89.64"
questions below their codes:
  file: |
    StartDate,IPAddress,ResponseId,LocationLatitude,LocationLongitude,Q1,Q2
    Start Date,IP Address,Response ID,Location Latitude,Location Longitude,What is your address?,Describe your emergency
    "{""ImportId"":""startDate""}","{""ImportId"":""ipAddress""}","{""ImportId"":""_recordId""}","{""ImportId"":""locationLatitude""}","{""ImportId"":""locationLongitude""}","{""ImportId"":""QID1_TEXT""}","{""ImportId"":""QID2_TEXT""}"
    2026-09-14 13:05:00,192.0.2.1,R_1abc,29.9546,-90.0751,12 Elm St,We are trapped in the attic
  want:
    - "! | We are trapped in the attic | | 12 Elm St | | | IP Address: 192.0.2.1; Location Latitude: 29.9546; Location Longitude: -90.0751"
pleas of a few words:
  file: |
    Timestamp,Phone,Address,How are you?,Priority,Comments
    9/14/2026 13:06,504-555-0102,14 Elm St,Safe,Low,Fine
    9/14/2026 13:07,504-555-0103,16 Elm St,Heart attack,Low,Water here
    9/14/2026 13:08,504-555-0104,18 Elm St,Can't breathe,Low,Water here
    9/14/2026 13:09,504-555-0105,20 Elm St,On the roof,Low,Water here
  want:
    - "5045550102 | Fine | | 14 Elm St | | 504-555-0102 | How are you?: Safe"
    - "! 5045550103 | Water here. Heart attack | | 16 Elm St | | 504-555-0103 |"
    - "! 5045550104 | Water here. Can't breathe | | 18 Elm St | | 504-555-0104 |"
    - "! 5045550105 | Water here. On the roof | | 20 Elm St | | 504-555-0105 |"
a form of questions alone:
  file: |
    Timestamp,Name,Phone,Address,Are you safe?,Do you need rescue?
    9/14/2026 13:05,Ann,504-555-0101,12 Elm St,No,Yes
    9/14/2026 13:06,Bo,504-555-0102,14 Elm St,Yes,No
  want:
    - "! 5045550101 | | | 12 Elm St | | 504-555-0101 |"
    - "5045550102 | | answered | 14 Elm St | | 504-555-0102 |"
answers in a list:
  file: |
    {"items":[{"response_id":"a1","submitted_at":"2026-09-14T13:05:00Z","answers":[{"field":{"ref":"addr"},"type":"text","text":"12 Elm St"},{"field":{"ref":"msg"},"type":"text","text":"We are trapped in the attic"}]},{"response_id":"a2","submitted_at":"2026-09-14T13:06:00Z","answers":[{"field":{"ref":"addr"},"type":"text","text":"14 Elm St"},{"field":{"ref":"msg"},"type":"text","text":"A tree fell on the fence"}]}]}
  want:
    - "! | 12 Elm St, We are trapped in the attic | | | | | answers.field.ref: addr, msg; answers.type: text, text"
    - "| 14 Elm St, A tree fell on the fence | | | | | answers.field.ref: addr, msg; answers.type: text, text"
two extensions and no photo:
  file: |
    Phone,Address,Message,Photo
    504-555-0100 x12,12 Elm St,We are trapped,N.A.
    504-555-0100 x14,12 Elm St,We are safe,
  want:
    - "! 5045550100x12 | We are trapped | | 12 Elm St | | 504-555-0100 x12 |"
    - "5045550100x14 | We are safe | | 12 Elm St | | 504-555-0100 x14 |"
parts of an address under unknown names:
  file: |
    Phone,Num,Dir,Street Name,Sfx,City,Message
    504-555-0100,120,S,Main,St,Dunlow,We are trapped
    504-555-0101,340,N,Oak,Ave,Dunlow,We are trapped
  want:
    - "! 5045550100 | We are trapped | | 120 S Main St, Dunlow | | 504-555-0100 |"
    - "! 5045550101 | We are trapped | | 340 N Oak Ave, Dunlow | | 504-555-0101 |"
counts of victims, a town and an unspaced plea:
  file: |
    Address,"City, State",Nombre de blessés,Persons in water,Message,Update
    10 Elm St,"Dunlow, LA",2,0,Fence fell,
    12 Elm St,"Dunlow, LA",0,2,Fence fell,
    14 Elm St,"Dunlow, LA",0,0,Fence fell,我们被困在屋顶上
  want:
    - "! | Fence fell. Nombre de blessés: 2 | | 10 Elm St, Dunlow, LA | | |"
    - "! | Fence fell. Persons in water: 2 | | 12 Elm St, Dunlow, LA | | |"
    - "! | Fence fell | | 14 Elm St, Dunlow, LA | | | Update: 我们被困在屋顶上"
