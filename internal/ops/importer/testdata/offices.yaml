# Files as offices keep them, written by a model. Each is read as `want` says, or refused with the words in `refused`.
# A report is written as: reporter | text | tags | place | pin, with ! after it for a danger. With `calls`, each must be a call for help.

call taker under a dated title:
  file: |
    Incident (8 Jan 2027),,,Call taker,
    Time,Address,Description,Name,Phone
    2027-01-08 13:00,Heron Market,Fire at Heron Market,Ann,504-555-0100
    2027-01-08 13:01,Heron Market,Fire at Heron Market,Ann,504-555-0100
  refused: two rows
a dated group over one column:
  file: |
    Call log,,,Operator - 8 Jan 2027
    Time,Address,Description,Phone
    2027-01-08 13:00,12 Oak Street,Roof gone,504-555-0100
  refused: two rows
yes and no under a question:
  file: |
    Page 1,,,Life in danger?,
    Time,Address,Description,Yes,No
    2027-01-08 13:05,12 Oak Street,A tree fell on the house,x,
    2027-01-08 13:07,40 Elm Street,The power is out,,x
  refused: two rows
a harmless header of two rows:
  file: |
    Description,Location,,Phone
    ,Latitude,Longitude,
    Roof gone,29.5,-89.25,504-555-0101
  want: ["5045550101 | Roof gone | | | 29.5 -89.25"]
dittos:
  file: |
    Time,Phone,Address,Message
    2027-01-08 13:10,504-555-0101,12 Oak Street,We are trapped in the attic
    2027-01-08 13:12,504-555-0102,14 Oak Street,""""
    2027-01-08 13:14,504-555-0103,16 Oak Street,Ditto
    2027-01-08 13:15,504-555-0104,"18 ""","same as above, and a baby"
    2027-01-08 13:16,504-555-0105,40 Elm Street,The power is out
    〃,504-555-0106,-do-,''
  want:
    - 5045550101 | We are trapped in the attic | | 12 Oak Street |
    - 5045550102 | We are trapped in the attic | | 14 Oak Street |
    - 5045550103 | We are trapped in the attic | | 16 Oak Street |
    - 5045550104 | We are trapped in the attic, and a baby | | 18 Oak Street |
    - 5045550105 | The power is out | | 40 Elm Street |
    - 5045550106 | The power is out | | 40 Elm Street |
dittos typed without quoting:
  file: |
    Phone,Address,Message
    504-555-0101,12 Oak Street,Roof gone
    504-555-0102,14 Oak Street,"
    504-555-0103,16 Oak Street,"
    504-555-0104,","
  want:
    - 5045550101 | Roof gone | | 12 Oak Street |
    - 5045550102 | Roof gone | | 14 Oak Street |
    - 5045550103 | Roof gone | | 16 Oak Street |
    - 5045550104 | Roof gone | | 16 Oak Street |
a ditto under a no:
  file: |
    Address,Message,Life in danger
    12 Oak Street,Fence down,No
    14 Oak Street,Shed down,”
    16 Oak Street,Tree on house,Yes
    18 Oak Street,Tree on car,idem
  want: ["| Fence down | | 12 Oak Street |", "| Shed down | | 14 Oak Street |", "| Tree on house | | 16 Oak Street | !", "| Tree on car | | 18 Oak Street | !"]
same may be the caller's address:
  file: |
    Caller address,Incident address,Message
    5 Ash Lane,12 Oak Street,Roof gone
    9 Bay Road,same,Tree down
  refused: may stand for the cell above
a pointer to another row:
  file: |
    No.,Address,Message
    1,12 Oak Street,We are trapped
    2,9 Bay Road,Tree down
    3,14 Oak Street,see no. 1
  refused: may stand for the cell above
a total:
  file: |
    Address,Description,Injured
    12 Oak Street,The roof came off,0
    14 Elm Street,House collapsed,2
    Total,,2
  want: ["| The roof came off | | 12 Oak Street |", "| House collapsed. Injured: 2 | | 14 Elm Street | !"]
subtotals and a footer:
  file: |
    Description,Address,People trapped
    Flooded,12 Oak Street,2
    Subtotal,,2
    Flooded,14 Elm Street,0
    Subtotal,,0
    GRAND TOTAL:,,2
    Page 1 of 1,,
  want: ["| Flooded. People trapped: 2 | | 12 Oak Street | !", "| Flooded | | 14 Elm Street |"]
a sum without a label:
  file: |
    Address,Description,Injured
    12 Oak Street,The roof came off,1
    14 Elm Street,House collapsed,3
    ,,4
  refused: may be a total
a sum under an unknown label:
  file: |
    Address,Description,Injured
    12 Oak Street,The roof came off,1
    14 Elm Street,House collapsed,3
    All sites,,4
  refused: may be a total
a total with a count in words:
  file: |
    Address,Description,Injured
    12 Oak Street,The roof came off,1
    14 Elm Street,House collapsed,3
    Total,2 houses,4
  refused: may be a total
total damage is a report:
  file: |
    Address,Description,Damage,Injured
    12 Oak Street,Roof gone,Partial,1
    14 Elm Street,Wall down,Partial,1
    Heron Market,Total collapse,Total,2
  want: ["| Roof gone | | 12 Oak Street | !", "| Wall down | | 14 Elm Street | !", "| Total collapse. Injured: 2 | | Heron Market | !"]
the interviewer's coordinates and the scene's position:
  file: |
    Description,Interviewer latitude,Interviewer longitude,Interviewer accuracy,Scene GPS
    Bridge down,29.95,-90.07,5,"29.31000, -89.92000"
    Road flooded at Garza,29.95,-90.07,5,
  want: ["| Bridge down | | | 29.31 -89.92", "| Road flooded at Garza | | |"]
a bare position beside the scene's:
  file: |
    description,gps,damage_site
    Bridge down,29.95000 -90.07000 0 5,29.31000 -89.92000 0 5
  refused: may hold the scene's position
where you are and where it is:
  file: |
    What happened?,Record your current location,Where is the damage?
    Bridge down,29.95000 -90.07000 0 5,29.31000 -89.92000 0 5
  refused: may hold the scene's position
a second pair under unknown names:
  file: |
    text,lat,lon,inc_y,inc_x
    Bridge down,29.95123,-90.07123,29.31123,-89.92123
  refused: may hold the scene's position
the caller's coordinates and the incident's:
  file: |
    Message,Caller Lat,Caller Lon,Caller accuracy,Incident coordinates
    Bridge down,29.95,-90.07,9000,"29.31000, -89.92000"
    Help,29.95,-90.07,9000,
  want: ["| Bridge down | | | 29.31 -89.92", "| Help | | | 29.95 -90.07 9000"]
accuracies:
  file: |
    text,lat,lon,GPS accuracy
    a,29.5,-90,120000 Meters
    b,29.5,-90,± 1.5 km
    c,29.5,-90,about 2 miles
    d,29.5,-90,"12,000.5 metres"
    e,29.5,-90,100-500 m
    g,29.5,-90,not available
  want: ["| a | | | 29.5 -90 120000", "| b | | | 29.5 -90 1500", "| c | | | 29.5 -90 3219", "| d | | | 29.5 -90 12000.5", "| e | | | 29.5 -90 500", "| g | | | 29.5 -90"]
an accuracy in the position's cell:
  file: |
    text,gps
    Roof gone,"29.50000, -90.00000 (±40 km)"
  want: ["| Roof gone | | | 29.5 -90 40000"]
an accuracy that is no length:
  file: |
    text,lat,lon,accuracy
    Roof gone,29.5,-90,cell tower
  refused: is no length
a category and a type:
  file: |
    phone,category,request type,description
    504-555-0101,Flood,TRAPPED,5 people
  want: ["5045550101 | 5 people | Flood, TRAPPED | |"]
a type under an unknown name:
  file: |
    phone,what,description
    504-555-0101,PEOPLE TRAPPED,5 people
    504-555-0102,FOOD,Rice
  want: ["5045550101 | 5 people | PEOPLE TRAPPED | |", "5045550102 | Rice | FOOD | |"]
a status that may be a plea:
  file: |
    phone,description,status
    504-555-0101,5 people,People trapped
  want: ["5045550101 | 5 people. People trapped | | |"]
  calls: true
a plea in a column for something else:
  file: |
    Phone,Message,Access
    504-555-0101,Flooded house,My mother is trapped in the attic
    504-555-0102,Flooded yard,Use the gate on the left
  want: ["5045550101 | Flooded house. My mother is trapped in the attic | | |", "5045550102 | Flooded yard | | |"]
names that are run together:
  file: |
    id,location,requestee,requesteephone,latlng,latlngaccuracy,is_request_for_others,needwater,needrescue,detailrescue,status,dateadded
    1,Garza,Ana,504-555-0101,"29.65000,-90.11000",20 Meters,False,True,False,,new,2027-01-08 13:00
    2,Belmar,Bo,504-555-0102,"29.95000,-90.07000",20 Meters,True,False,True,Two old people upstairs,new,2027-01-08 13:05
  want: ["5045550101 | | need water | Garza | 29.65 -90.11 20", "| Two old people upstairs | | Belmar | !"]
capitals that are run together:
  file: |
    CALLERPHONE,INCIDENTDESC,INCIDENTADDR,PEOPLETRAPPED
    504-555-0101,Flooded house,12 Oak Street,Y
  want: ["5045550101 | Flooded house | | 12 Oak Street | !"]
German:
  file: |
    Nr.;Datum;Uhrzeit;Telefonnummer;Einsatzort;Beschreibung;Lebensgefahr;Verletzte
    1;13.01.2027;13:05;+49 30 5550101;Lindenweg 4;Keller unter Wasser;nein;0
    2;13.01.2027;13:09;+49 30 5550102;dito;Haus eingestürzt;ja;2
    Summe;;;;;;;2
  want: ["305550101 | Keller unter Wasser | | Lindenweg 4 |", "305550102 | Haus eingestürzt. Verletzte: 2 | | Lindenweg 4 | !"]
Portuguese:
  file: |
    Telefone,Endereço,Descrição da ocorrência,Pessoas presas
    +55 11 5555 0101,Rua Azul 4,Casa alagada,Sim
    +55 11 5555 0102,Rua Azul 6,Muro caiu,Não
  want: ["1155550101 | Casa alagada | | Rua Azul 4 | !", "1155550102 | Muro caiu | | Rua Azul 6 |"]
Vietnamese:
  file: |
    Số điện thoại,Địa chỉ,Nội dung,Nguy hiểm
    0912 345 678,12 Lê Lợi,Nhà bị ngập,Có
    0912 345 679,14 Lê Lợi,Mất điện,Không
  want: ["912345678 | Nhà bị ngập | | 12 Lê Lợi | !", "912345679 | Mất điện | | 14 Lê Lợi |"]
a known language with an unknown question:
  file: |
    Telefoon,Adres,Omschrijving,Boot nodig
    06 5555 0101,Dijkweg 4,Huis onder water,ja
  refused: may ask about danger
an unknown language:
  file: |
    Puhelin,Osoite,Kuvaus,Hengenvaara
    040 555 0101,Rantatie 4,Talo on veden vallassa,kyllä
  refused: no column for text
an unknown language with an id:
  file: |
    ID,Puhelin,Osoite,Kuvaus,Hengenvaara
    1,040 555 0101,Rantatie 4,Talo on veden vallassa,kyllä
  refused: Osoite
an address under an unknown name:
  file: |
    Message,Premises
    Roof gone,12 Oak Street
  want: ["| Roof gone | | 12 Oak Street |"]
a formula's error:
  file: |
    Address,Message,Life in danger
    12 Oak Street,Flooded,#REF!
  refused: not the formula's value
a count of the missing:
  file: |
    Address,Description,Dead,Missing
    12 Oak St,Collapse,0,2
  want: ["| Collapse. Missing: 2 | | 12 Oak St | !"]
a lone group:
  file: |
    Call taker,,,
    Name,Phone,Address,Description
    Ann,504-555-0100,12 Oak St,Roof gone
    Ann,504-555-0100,14 Elm St,We are trapped
  refused: two rows
villages and a numbered total:
  file: |
    No,Village,Damage description,Injured,Trapped
    1,Garza,Houses flooded,2,1
    2,Belmar,Bridge down,1,0
    3,Solana,Wall down,0,0
    4,Total,-,3,1
  want: ["| Houses flooded. Injured: 2 | | Garza | !", "| Bridge down | | Belmar | !", "| Wall down | | Solana |"]
a total at the top:
  file: |
    Address,Description,Injured
    Total,,3
    12 Oak St,Collapse,2
    14 Oak St,Collapse,1
  refused: may be a total
a sum of one number:
  file: |
    Address,Description,Injured
    12 Oak St,Collapse,2
    14 Oak St,Collapse,0
    ,,2
  refused: may be a total
a count of the rows:
  file: |
    Address,Description,Life in danger
    12 Oak St,Collapse,Yes
    14 Oak St,Collapse,No
    Number of calls,2,1
  want: ["| Collapse | | 12 Oak St | !", "| Collapse | | 14 Oak St |"]
a ditto in other words:
  file: |
    Phone,Address,Message
    504-555-0101,12 Oak St,We are trapped
    504-555-0102,14 Oak St,same as previous caller
    504-555-0103,16 Oak St,Same situation as above
    504-555-0104,18 Oak St,ditto 3 children
  refused: may stand for the cell above
my location beside an address:
  file: |
    My location,Address,description
    "29.95000, -90.07000",12 Oak St,Roof gone
  want: ["| Roof gone | | 12 Oak St |"]
a radius:
  file: |
    text,lat,lon,radius
    Trapped,29.5,-90,120000
  want: ["| Trapped | | | 29.5 -90 120000"]
a column for the unit:
  file: |
    text,lat,lon,accuracy,accuracy_unit
    Trapped,29.5,-90,120,km
  want: ["| Trapped | | | 29.5 -90 120000"]
an accuracy under an unknown name:
  file: |
    text,lat,lon,Fix quality
    Trapped,29.5,-90,120000 Meters
  refused: how coarse
a grade of danger:
  file: |
    text,Priority,Phone
    Flooded house,Life threatening,5045550101
  want: ["5045550101 | Flooded house. Life threatening | | |"]
  calls: true
a grade of danger that is no call by itself:
  file: |
    text,Priority,Phone
    Flooded house,Low danger,5045550101
  refused: --column danger=
