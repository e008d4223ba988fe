# Words for a column whose name is not known as it stands. Such a name is split into these words, if they are run
# together, and put into English. It is then looked up again. A further language needs only its words here.

# English words that may be run together, beside those that head the lines below.
english: >-
  a is are in at of for to by on any and or no not the your you id lat lng lon long gps geo coords accuracy added created received reported submitted sent
  request requester requestee sender reporter user victim patient resident household home others other anyone someone everyone life threatening
  needs needed required detail details text mobile cell contact full first last site scene event call water food cloth toilet sanitation shelter boat medical help
  enumerator surveyor staff taker volunteer landmark category kind level count

# Each English word or phrase, with its short forms and its translations. Commas part them.
terms:
  description: desc, descr, descrição, beschreibung, beschrijving, omschrijving, descrizione, deskripsyon, deskripsi, keterangan, açıklama, opis, описание, опис, mô tả, paglalarawan, maelezo, περιγραφή, الوصف, وصف, विवरण, 描述, 説明, 설명, sachverhalt, situación, situação, situation, détails, detalles, detalle, detalhes
  message: msg, mensagem, nachricht, meldung, meldungstext, bericht, melding, messaggio, mesaj, pesan, laporan, mesaj metni, wiadomość, сообщение, повідомлення, tin nhắn, nội dung, mensahe, ujumbe, μήνυμα, الرسالة, رسالة, संदेश, सन्देश, 消息, 内容, メッセージ, 내용, tekst, testo, текст, relato
  notes: bemerkung, bemerkungen, anmerkungen, notizen, opmerking, opmerkingen, observações, observação, catatan, notlar, uwagi, примечание, примітки, ghi chú, kòmantè, ملاحظات, 备注, 備考, notas, commentaires, remarques, remark
  title: titel, betreff, titolo, judul, başlık, tytuł, заголовок, tiêu đề, assunto, objet, 标题
  type: typ, art, soort, kalite, jenis, tür, türü, rodzaj, тип, loại, uri, aina, τύπος, النوع, نوع, प्रकार, 类型, 種別, 유형, tipo
  category: cat, kategorie, kategori, kategoria, категория, категорія, stichwort
  address: addr, adres, adrès, anschrift, endereço, morada, indirizzo, alamat, адрес, адреса, địa chỉ, tirahan, anwani, διεύθυνση, العنوان, عنوان, पता, ठेगाना, 地址, 住所, 주소, adresse, dirección
  location: loc, ort, standort, locatie, local, localização, localización, localisation, emplacement, luogo, kote, lokasi, konum, yer, miejsce, lokalizacja, место, місце, địa điểm, vị trí, lokasyon, mahali, eneo, τοποθεσία, الموقع, المكان, स्थान, 地点, 位置, 場所, 위치, lugar, lieu, ubicación
  street: straße, strasse, straat, rua, logradouro, jalan, sokak, ulica, улица, вулиця, đường
  house number: hausnummer, hausnr, huisnummer, numero civico
  city: stadt, stad, plaats, woonplaats, cidade, município, città, comune, commune, vil, kota, desa, şehir, miasto, город, місто, thành phố, barangay, المدينة, 城市
  phone: ph, telefon, telefoon, telefone, telemóvel, telefòn, telepon, hp, handy, rufnummer, cellulare, portable, телефон, điện thoại, số điện thoại, sđt, telepono, simu, τηλέφωνο, الهاتف, هاتف, फोन, फ़ोन, 电话, 電話, 電話番号, 전화, 전화번호, teléfono
  number: nr, nummer, nomor, numara, numarası, numer, номер, nimewo, رقم
  name: naam, nome, nama, isim, ad soyad, imię, nazwisko, имя, фио, ім'я, họ tên, tên, pangalan, jina, όνομα, الاسم, नाम, 姓名, 氏名, 名前, 이름
  date: datum, data, dat, tanggal, tarih, дата, ngày, petsa, tarehe, ημερομηνία, التاريخ, तारीख, मिति, 日期, 日付, 날짜, fecha
  time: zeit, uhrzeit, zeitpunkt, zeitstempel, tijd, tijdstip, horário, ora, lè, waktu, jam, saat, zaman, godzina, czas, время, час, giờ, thời gian, oras, ώρα, الوقت, समय, 时间, 時刻, 日時, 시간, hora, heure
  latitude: breite, breitengrad, breedtegraad, latitudine, lintang, enlem, szerokość, широта, vĩ độ, خط العرض, 纬度, 緯度, 위도
  longitude: länge, längengrad, lengtegraad, longitudine, bujur, boylam, długość, долгота, довгота, kinh độ, خط الطول, 经度, 経度, 경도
  coordinates: koordinaten, coördinaten, koordinat, координаты, координати, tọa độ, 坐标
  accuracy: acc, genauigkeit, nauwkeurigheid, precisão, precisione, exactitud, akurasi, doğruluk, dokładność, точность, độ chính xác, 精度
  photo: bild, ảnh, фото, 照片
  incident: einsatz, vorfall, ereignis, notfall, ocorrência, kejadian, olay, sinistre, incidente
  request: req, solicitud, demande, pedido, anfrage, permintaan, talep, yêu cầu
  caller: anrufer, melder, beller, appelant, solicitante, chiamante, pelapor, arayan, заявитель
  interviewer: entrevistador, encuestador, enquêteur, anketè, intervistatore, pewawancara
  operator: opérateur, atendente, disponent, bearbeiter, petugas, оператор
  people: personen, pessoas, persone, personnes, moun, orang, kişi, osoby, люди, người
  life in danger: lebensgefahr, levensgevaar, risco de vida, risco de morte, hayati tehlike, zagrożenie życia, угроза жизни, загроза життю, 生命危险
  danger: gefahr, gevaar, pericolo, bahaya, tehlike, опасность, небезпека, nguy hiểm, panganib, hatari, κίνδυνος, خطر, खतरा, 危险, 危険, 위험
  trapped: eingeschlossen, eingeschlossene, eingeklemmt, verschüttet, ingesloten, presos, presas, soterrados, ilhados, intrappolati, bloqués, bloquées, coincés, bloke, terjebak, mahsur, enkaz altında, uwięzieni, mắc kẹt, 被困
  injured: verletzte, verletzt, gewonden, gewond, feriti, blese, luka, terluka, yaralı, ranni, раненые, пострадавшие, поранені, bị thương, sugatan, majeruhi, τραυματίες, جرحى, المصابين, घायल, घाइते, 受伤, 負傷者, 부상자
  urgent: dringend, spoed, darurat, acil, pilne, срочно, терміново, khẩn cấp, ijans, 紧急
  rescue: rettung, redding, resgate, soccorso, sauvetage, secours, sekou, evakuasi, kurtarma, cứu hộ, 救援
  need: precisa, besoin, bezwen, butuh
  needs: necesidades, necessidades, besoins, bedarf, kebutuhan, ihtiyaç, nhu cầu, 需求
  medicine: med, meds
  status: stato, durum, статус, trạng thái
  of: de, del, da, du, di, des, der

# Answers in other languages. A guess writes those that a file has into its mapping.
answers:
  "yes": ja, j, sim, sì, ya, iya, evet, var, tak, да, так, có, oo, opo, ndiyo, ναι, نعم, हाँ, हां, 是, 有, はい, 예, 네, wahr, waar, vero, verdadeiro
  "no": nein, nee, não, tidak, hayır, yok, nie, нет, ні, không, hindi, hapana, όχι, لا, नहीं, 否, 无, いいえ, 아니요, falsch, onwaar, keine, geen, nenhum, nessuno

# Metres in each unit of length.
units:
  "1": m, meter, meters, metre, metres, metro, metros, metri, mts, mtr, mtrs, м
  "0.01": cm
  "1000": km, kms, kilometer, kilometers, kilometre, kilometres, kilómetros, км
  "0.3048": ft, feet, foot, pies, pieds
  "0.9144": yd, yds, yard, yards
  "1609.344": mi, mile, miles, millas
