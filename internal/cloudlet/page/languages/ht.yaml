# Written by a model, and checked by no native speaker.
name: Kreyòl
phrases:
  This is an exercise. No help is sent.: Sa a se yon egzèsis. Yo p ap voye sekou.
  In a real emergency, tell the staff here or call emergency services.: Si se yon vrè ijans, di moun k ap travay isit la, oswa rele sèvis ijans.
  This is a real emergency, and no part of the exercise: Se yon vrè ijans, se pa egzèsis la
  Your report is marked as real. It goes to the responders ahead of the exercise, and is kept when that ends.: Rapò ou make kòm vrè. Li ale jwenn sekouris yo anvan egzèsis la, epi y ap kenbe l lè egzèsis la fini.
  That report is closed.: Rapò sa a fèmen.
  Report an event: Rapòte yon pwoblèm
  Report station: Estasyon rapò
  A report does not call for help. If a life is in danger, tell the staff here or call emergency services.: Yon rapò pa yon apèl pou sekou. Si lavi yon moun an danje, di responsab ki la yo sa oswa rele sèvis ijans.
  Where is the event?: Ki kote pwoblèm nan ye?
  Where it is happening, not where you are now.: Kote l ap pase a, pa kote ou ye kounye a.
  Address, place, coordinates or map link: Adrès, zòn, kowòdone oswa lyen yon kat
  Landmark near the event: Yon kote moun konnen ki toupre pwoblèm nan
  Not listed, or not sure: Li pa nan lis la, oswa mwen pa konnen
  Here, at this station: Isit la, nan estasyon sa a
  What kind of event is it?: Ki kalite pwoblèm li ye?
  None of these, or not sure: Okenn nan sa yo, oswa mwen pa konnen
  Correct your report: Korije rapò ou a
  Not saved yet: Li poko anrejistre
  "Saved before:": "Sa ki te anrejistre anvan:"
  I am reporting for someone else: M ap fè rapò pou yon lòt moun
  What happened?: Kisa ki pase?
  Is a life in danger now?: Èske lavi yon moun an danje kounye a?
  We could not tell from your words. If you answer yes, your report goes to the responders as a call for help.: Nou pa rive konnen sa nan sa ou ekri a. Si ou reponn wi, rapò ou a ap ale jwenn sekouris yo kòm yon apèl sekou.
  Yes, a life is in danger: Wi, lavi yon moun an danje
  No, nobody is in danger: Non, pèsonn pa an danje
  A life is in danger now: Lavi yon moun an danje kounye a
  Phone or other contact (optional): Telefòn oswa lòt kontak (si ou vle)
  It is for responders only, and is not made public.: Se pou ekip sekou yo sèlman. Piblik la p ap wè li.
  Remove the photos sent before: Retire foto ki te voye anvan yo
  Photos (optional): Foto (si ou vle)
  Please choose your photos again.: Tanpri chwazi foto ou yo ankò.
  If this does not open, send without one. You can add it afterwards.: Si sa pa louvri, voye l san foto. Ou ka ajoute foto a apre.
  Send as a correction: Voye l kòm koreksyon
  Send as a new report, for someone else: Voye l kòm yon nouvo rapò, pou yon lòt moun
  Send as a new report: Voye l kòm yon nouvo rapò
  "Send as a correction: it replaces the report saved before": "Voye l kòm koreksyon: l ap ranplase rapò ki te anrejistre anvan an"
  "This was also saved, when the connection broke. Take it back with my correction:": "Sa a te anrejistre tou lè koneksyon an te koupe. Anile l ansanm ak koreksyon mwen an:"
  Take back my earlier report: Anile rapò mwen te voye anvan an
  Send report: Voye rapò a
  Blank form for someone else: Fòm vid pou yon lòt moun
  What is in this form will not be sent, and earlier reports from this device will be closed.: Sa ki nan fòm sa a p ap voye, epi rapò ki te soti nan aparèy sa a anvan yo ap fèmen.
  "Blank form for someone else: erase this one": "Fòm vid pou yon lòt moun: efase sa a"
  Saved here: Li anrejistre isit la
  Not taken back: Li pa anile
  Not taken back yet: Li poko anile
  Taken back: Rapò a anile
  Saved here, but where is it?: Li anrejistre isit la, men ki kote li ye?
  Saved here, but what is it?: Li anrejistre isit la, men kisa li ye?
  Saved here, but please read on: Li anrejistre isit la, men tanpri kontinye li
  From the next update on, your report no longer counts.: Apati pwochen mizajou a, rapò ou a p ap konte ankò.
  If it said that a life is in danger, it stays with the responders, marked as taken back, until they close it.: Si li te di lavi yon moun an danje, ekip sekou yo ap kenbe l, ak yon mak ki di li anile, jiskaske yo fèmen l.
  We cannot put it on the map, so responders may never find the place. Please say where it is, below.: Nou pa ka mete l sou kat la, kidonk ekip sekou yo ka pa janm jwenn kote a. Tanpri di ki kote li ye, anba a.
  We cannot tell what kind of event it is, so responders may never learn what is needed. Please choose one, below.: Nou pa konnen ki kalite pwoblèm li ye, kidonk ekip sekou yo ka pa janm konnen sa ki nesesè. Tanpri chwazi youn, anba a.
  Your report is saved here, at this station. This does not mean that anyone has read it, or that help is coming.: Rapò ou a anrejistre isit la, nan estasyon sa a. Sa pa vle di yon moun li l, ni sekou ap vini.
  If a life is in danger, tell the staff here or call emergency services.: Si lavi yon moun an danje, di responsab ki la yo sa oswa rele sèvis ijans.
  "Marked: a life is in danger now": "Ou make: lavi yon moun an danje kounye a"
  "Place:": "Kote:"
  "Near:": "Toupre:"
  "Contact:": "Kontak:"
  "Photos saved:": "Foto ki anrejistre:"
  Station: Estasyon
  receipt: resi
  Add this to my report: Ajoute sa nan rapò mwen an
  Correct it, or take it back: Korije l, oswa anile l
  Add a photo: Ajoute yon foto
  "Stay on this Wi-Fi, and open this address in your usual browser:": "Rete sou Wi-Fi sa a, epi louvri adrès sa a nan navigatè ou abitye sèvi a:"
  "To send another report, go back to the page where you sent this one.": "Pou voye yon lòt rapò, tounen nan paj kote ou te voye sa a."
  Send another report: Voye yon lòt rapò
  Report for a different person: Fè rapò pou yon lòt moun
  Finish, and hide my report: Fini, epi kache rapò mwen an
  On a shared device, choose one of the last two. After that, nobody can correct your report, add photos to it or take it back.: Si plizyè moun sèvi ak aparèy la, chwazi youn nan de dènye yo. Apre sa, pèsonn p ap ka korije rapò ou a, ajoute foto ladan l ni anile l.
  Your report is already saved here, with receipt: Rapò ou a deja anrejistre isit la, ak resi
  Photos of the event: Foto pwoblèm nan
  Send photos: Voye foto yo
  That report is closed: Rapò sa a fèmen
  The device may have been handed on since it was sent. The report stays as it was, and nothing new was saved. If something has changed, send a new report.: Aparèy la ka pase nan men yon lòt moun depi rapò a te voye. Rapò a rete jan l te ye a, epi anyen nouvo pa anrejistre. Si yon bagay chanje, voye yon nouvo rapò.
  Nothing at this address: Pa gen anyen nan adrès sa a
  Check the address, and that you are on the Wi-Fi where you sent your report.: Verifye adrès la, epi gade si ou sou Wi-Fi kote ou te voye rapò ou a.
  Not saved yet. Please write what happened.: Li poko anrejistre. Tanpri ekri sa ki pase.
  Not saved yet. The report is too long. Please shorten it.: Li poko anrejistre. Rapò a twò long. Tanpri fè l pi kout.
  You sent this form before, with other details. What is in the form now is not saved yet. At the bottom, choose whether it is a correction or a new report.: Ou te voye fòm sa a deja, ak lòt detay. Sa ki nan fòm nan kounye a poko anrejistre. Anba a, chwazi si se yon koreksyon oswa yon nouvo rapò.
  Not saved yet. This report has been corrected too often. Please send it as a new report.: Li poko anrejistre. Rapò sa a korije twòp fwa. Tanpri voye l kòm yon nouvo rapò.
  "Not saved: this station's storage is full. Tell the staff, and send it again later.": "Li pa anrejistre: memwa estasyon sa a plen. Di responsab yo sa, epi voye l ankò pita."
  We could not confirm that it was saved. Please send it again. It will not count twice.: Nou pa t ka konfime li anrejistre. Tanpri voye l ankò. Li p ap konte de fwa.
  No photo was chosen. Please choose one.: Ou pa chwazi okenn foto. Tanpri chwazi youn.
  A photo was not saved, because it could not be read. Try another photo, or a screenshot of it.: Yon foto pa anrejistre, paske nou pa t ka louvri l. Eseye yon lòt foto, oswa yon foto ekran.
  A photo was not saved, because the file is incomplete. Send it again, or take another.: Yon foto pa anrejistre, paske fichye a pa konplè. Voye l ankò, oswa fè yon lòt.
  A photo was not saved, because it has too many megapixels. Take it at a lower resolution, or send a screenshot of it.: Yon foto pa anrejistre, paske li gen twòp megapiksèl. Fè l ak yon rezolisyon ki pi ba, oswa voye yon foto ekran.
  Not every photo was saved. The limit is 10 photos of 20 MB each.: Se pa tout foto yo ki anrejistre. Limit la se 10 foto, 20 MB pou chak.
  Not every photo arrived, because the connection broke or the station was busy. Please add them again.: Se pa tout foto yo ki rive, paske koneksyon an koupe oswa estasyon an te okipe. Tanpri ajoute yo ankò.
  Photos were not saved, because this station's storage is nearly full.: Foto yo pa anrejistre, paske memwa estasyon sa a prèske plen.
  The photos that you sent before stay with the earlier report. Please add them again if they belong here.: Foto ou te voye anvan yo rete ak ansyen rapò a. Tanpri ajoute yo ankò si yo pou rapò sa a.
  "Photos cannot be added or removed: a later report from this device may say the opposite. If this one is true now, send a new report. To remove its photos, take the report back.": "Ou pa ka ajoute ni retire foto: yon rapò ki soti nan aparèy sa a apre ka di lekontrè. Si rapò sa a vre kounye a, voye yon nouvo rapò. Pou retire foto li yo, anile rapò a."
  "Photos cannot be added or removed: this report is too old to be counted, or was taken back. If it is still happening, send a new report.": "Ou pa ka ajoute ni retire foto: rapò sa a twò ansyen pou l konte, oswa li anile. Si sa toujou ap pase, voye yon nouvo rapò."
  This does not count yet. The station is waiting for its backup copy, and passes it on after that. Please tell the staff.: Sa poko konte. Estasyon an ap tann kopi sovgad li, epi l ap voye l apre. Tanpri di responsab yo sa.
  Your earlier report is not at this station, and may still count. To correct it or take it back, join the Wi-Fi where you sent it.: Rapò ou te voye anvan an pa nan estasyon sa a, epi li ka toujou konte. Pou korije l oswa anile l, konekte sou Wi-Fi kote ou te voye l la.
  The report may be in no event, so responders may never see its photos. Its first receipt says why, and lets you correct it.: Rapò a ka pa fè pati okenn evènman, kidonk ekip sekou yo ka pa janm wè foto li yo. Premye resi li a di poukisa, epi li pèmèt ou korije l.
  This reads as a question, an offer or a greeting, so it adds to no event. If something is wrong, correct the report and say what is happening.: Sa sanble ak yon kesyon, yon òf oswa yon salitasyon, kidonk li pa konte pou okenn evènman. Si gen yon pwoblèm, korije rapò a epi di sa k ap pase.
  This reads as saying that something is over, or is not true. If it is still happening, correct the report and say so.: Sa sanble di yon bagay fini, oswa li pa vre. Si sa toujou ap pase, korije rapò a epi di sa.
  The position that came with it is very far from here, or has latitude and longitude the wrong way round. Please check the place.: Pozisyon ki vini avè l la lwen isit la anpil, oswa latitid ak lonjitid li lanvè. Tanpri verifye kote a.
  How many people need help? (optional): Konbyen moun ki bezwen èd? (si ou vle)
  How deep is the water? (optional): Ki wotè dlo a rive? (si ou vle)
  No water, or not sure: Pa gen dlo, oswa mwen pa konnen
  Up to the ankles: Jiska je pye
  Up to the knees: Jiska jenou
  Up to the waist: Jiska senti
  Up to the chest: Jiska pwatrin
  Over the head: Pi wo pase tèt
  "People:": "Moun:"
  "Water:": "Dlo:"
  "Notice from the responders:": "Avi sekouris yo:"
  "Your call has left this station, and is on the responders' list.": "Apèl ou a kite estasyon sa a, epi li sou lis sekouris yo."
  "Your call is not yet known to have left this station. The station keeps trying.": "Nou poko gen konfimasyon ke apèl ou a kite estasyon sa a. Estasyon an ap kontinye eseye."
  "A responder has seen it. This does not mean that help is on its way.": "Yon sekouris wè li. Sa pa vle di sekou deja sou wout."
  "There is no word yet that anyone has seen it.": "Nou poko konnen si gen moun ki wè li."
  "There is no word yet that anyone has seen your correction.": "Nou poko konnen si gen moun ki wè koreksyon ou an."
  "There is no answer yet.": "Poko gen repons."
  "Answer from the responders:": "Repons sekouris yo:"
  "Time since it was written:": "Tan ki pase depi yo ekri l:"
  "Check for an answer to your call": "Gade si gen repons pou apèl ou a"
  "What has become of your call": "Ki kote apèl ou a rive"
  "Write this code down. With it you can check later, from any device on this Wi-Fi. Whoever has it can read the answer.": "Ekri kòd sa a. Avèk li, ou ka tcheke pita, sou nenpòt aparèy ki sou Wi-Fi sa a. Nenpòt moun ki genyen l ka li repons lan."
  "Emergency staff read your report, with its photos, place and contact. It is kept until they delete the records of this emergency.": "Anplwaye ijans yo li rapò ou a, ak foto, kote ak kontak ki ladan l. Yo kenbe l jiskaske yo efase dosye ijans sa a."
  "You ticked “Here, at this station”, and also typed what may be an address. The address is used if it is one. Emergency staff also see that you wrote from this station.": "Ou make “Isit la, nan estasyon sa a”, epi ou ekri yon bagay ki ka yon adrès. Si se yon adrès, se li nou itilize. Ekip ijans yo wè tou ou te ekri nan estasyon sa a."
  "Receipt": "Resi"
  "This report was not read as a call for help, so expect no answer. If a life is in danger, send a new report, and tick that box.": "Nou pa t konprann rapò sa a kòm yon apèl pou sekou, kidonk pa tann repons. Si lavi yon moun an danje, voye yon lòt rapò, epi tcheke ti bwat sa a."
  "Code of another receipt (optional)": "Kòd yon lòt resi (si ou vle)"
  "Code on your receipt": "Kòd ki sou resi ou a"
  "Check now": "Tcheke kounye a"
  "No report at this station has that code. Check it, and that you are on the Wi-Fi where you sent your report. A code from an exercise ends with it.": "Okenn rapò nan estasyon sa a pa gen kòd sa a. Verifye l, epi verifye ou sou Wi-Fi kote ou te voye rapò a. Kòd yon egzèsis pa mache ankò lè egzèsis la fini."
  "That exercise has ended, and this report was part of it. Nothing was sent. If this is a real emergency, press Send report below.": "Egzèsis sa a fini, e rapò sa a te fè pati ladan l. Anyen pa voye. Si se yon vrè ijans, peze Voye rapò a anba a."
  "The station cannot look it up just now. Please try again.": "Estasyon an pa ka chèche l kounye a. Tanpri eseye ankò."
kinds:
  animal: Bèt
  boat: Bato an danje
  bridge: Pon tonbe
  building: Kay domaje
  chemical: Pwodui chimik koule
  collapse: Kay kraze
  communications: Kominikasyon koupe
  crash: Aksidan machin
  death: Moun mouri
  debris: Debri
  disease: Epidemi
  earthquake: Tranblemanntè
  evacuation: Evakyasyon
  explosion: Eksplozyon
  fire: Dife
  flood: Inondasyon
  food: Bezwen manje
  fuel: Bezwen gazolin
  gas: Gaz ap koule
  landslide: Glisman teren
  levee: Dig oswa baraj kase
  medical: Ijans medikal
  missing: Moun disparèt
  power: Pa gen kouran
  rescue: Moun kwense
  road: Wout bloke
  security: Piyaj oswa vyolans
  sewage: Egou debòde
  shelter: Bezwen abri
  sinkhole: Tè a anfonse
  supplies: Bezwen pwovizyon
  tornado: Tònad
  tree: Pyebwa tonbe
  tsunami: Sounami
  water: Bezwen dlo pou bwè
