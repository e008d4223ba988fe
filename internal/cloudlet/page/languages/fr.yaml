# Written by a model, and checked by no native speaker.
name: Français
phrases:
  This is an exercise. No help is sent.: Ceci est un exercice. Aucun secours n'est envoyé.
  In a real emergency, tell the staff here or call emergency services.: En cas de véritable urgence, prévenez le personnel sur place ou appelez les secours.
  This is a real emergency, and no part of the exercise: C'est une urgence réelle, et non l'exercice
  Your report is marked as real. It goes to the responders ahead of the exercise, and is kept when that ends.: Votre signalement est marqué comme réel. Il va aux secours avant ceux de l'exercice, et sera conservé après celui-ci.
  That report is closed.: Ce signalement est fermé.
  Report an event: Signaler un événement
  Report station: Poste de signalement
  A report does not call for help. If a life is in danger, tell the staff here or call emergency services.: Un signalement n'est pas un appel aux secours. Si une vie est en danger, prévenez le personnel ici ou appelez les urgences.
  Where is the event?: Où a lieu l'événement ?
  Where it is happening, not where you are now.: Là où cela se passe, et non là où vous êtes maintenant.
  Address, place, coordinates or map link: Adresse, lieu, coordonnées ou lien vers une carte
  Landmark near the event: Point de repère près de l'événement
  Not listed, or not sure: Pas dans la liste, ou je ne sais pas
  Here, at this station: Ici, à ce poste
  What kind of event is it?: De quel type d'événement s'agit-il ?
  None of these, or not sure: Aucun de ceux-ci, ou je ne sais pas
  Correct your report: Corriger votre signalement
  Not saved yet: Pas encore enregistré
  "Saved before:": "Enregistré auparavant :"
  I am reporting for someone else: Je signale pour quelqu'un d'autre
  What happened?: Que s'est-il passé ?
  Is a life in danger now?: Une vie est-elle en danger maintenant ?
  We could not tell from your words. If you answer yes, your report goes to the responders as a call for help.: Vos mots ne nous permettent pas de le savoir. Si vous répondez oui, votre signalement part aux secours comme un appel à l'aide.
  Yes, a life is in danger: Oui, une vie est en danger
  No, nobody is in danger: Non, personne n'est en danger
  A life is in danger now: Une vie est en danger en ce moment
  Phone or other contact (optional): Téléphone ou autre contact (facultatif)
  It is for responders only, and is not made public.: Il est réservé aux secours et n'est pas rendu public.
  Remove the photos sent before: Retirer les photos déjà envoyées
  Photos (optional): Photos (facultatif)
  Please choose your photos again.: Veuillez choisir à nouveau vos photos.
  If this does not open, send without one. You can add it afterwards.: Si cela ne s'ouvre pas, envoyez sans photo. Vous pourrez l'ajouter ensuite.
  Send as a correction: Envoyer comme correction
  Send as a new report, for someone else: Envoyer comme nouveau signalement, pour quelqu'un d'autre
  Send as a new report: Envoyer comme nouveau signalement
  "Send as a correction: it replaces the report saved before": "Envoyer comme correction : cela remplace le signalement déjà enregistré"
  "This was also saved, when the connection broke. Take it back with my correction:": "Ceci a aussi été enregistré quand la connexion a été coupée. Le retirer avec ma correction :"
  Take back my earlier report: Retirer mon signalement précédent
  Send report: Envoyer le signalement
  Blank form for someone else: Formulaire vierge pour quelqu'un d'autre
  What is in this form will not be sent, and earlier reports from this device will be closed.: Le contenu de ce formulaire ne sera pas envoyé, et les signalements précédents de cet appareil seront fermés.
  "Blank form for someone else: erase this one": "Formulaire vierge pour quelqu'un d'autre : effacer celui-ci"
  Saved here: Enregistré ici
  Not taken back: Non retiré
  Not taken back yet: Pas encore retiré
  Taken back: Signalement retiré
  Saved here, but where is it?: Enregistré ici, mais où est-ce ?
  Saved here, but what is it?: Enregistré ici, mais de quoi s'agit-il ?
  Saved here, but please read on: Enregistré ici, mais lisez la suite
  From the next update on, your report no longer counts.: À partir de la prochaine mise à jour, votre signalement ne compte plus.
  If it said that a life is in danger, it stays with the responders, marked as taken back, until they close it.: S'il disait qu'une vie est en danger, les secours le gardent, marqué comme retiré, jusqu'à ce qu'ils le ferment.
  We cannot put it on the map, so responders may never find the place. Please say where it is, below.: Nous ne pouvons pas le situer sur la carte, et les secours risquent de ne jamais trouver le lieu. Indiquez ci-dessous où c'est.
  We cannot tell what kind of event it is, so responders may never learn what is needed. Please choose one, below.: Nous ne savons pas de quel type d'événement il s'agit, et les secours risquent de ne jamais savoir ce qu'il faut. Choisissez un type ci-dessous.
  Your report is saved here, at this station. This does not mean that anyone has read it, or that help is coming.: Votre signalement est enregistré ici, à ce poste. Cela ne veut pas dire que quelqu'un l'a lu, ni que les secours arrivent.
  If a life is in danger, tell the staff here or call emergency services.: Si une vie est en danger, prévenez le personnel ici ou appelez les urgences.
  "Marked: a life is in danger now": "Coché : une vie est en danger en ce moment"
  "Place:": "Lieu :"
  "Near:": "Près de :"
  "Contact:": "Contact :"
  "Photos saved:": "Photos enregistrées :"
  Station: Poste
  receipt: reçu
  Add this to my report: Ajouter ceci à mon signalement
  Correct it, or take it back: Le corriger ou le retirer
  Add a photo: Ajouter une photo
  "Stay on this Wi-Fi, and open this address in your usual browser:": "Restez sur ce réseau Wi-Fi et ouvrez cette adresse dans votre navigateur habituel :"
  "To send another report, go back to the page where you sent this one.": "Pour envoyer un autre signalement, revenez à la page d'où vous avez envoyé celui-ci."
  Send another report: Envoyer un autre signalement
  Report for a different person: Signaler pour une autre personne
  Finish, and hide my report: Terminer et masquer mon signalement
  On a shared device, choose one of the last two. After that, nobody can correct your report, add photos to it or take it back.: Sur un appareil partagé, choisissez l'un des deux derniers boutons. Ensuite, personne ne pourra corriger votre signalement, y ajouter des photos ni le retirer.
  Your report is already saved here, with receipt: Votre signalement est déjà enregistré ici, avec le reçu
  Photos of the event: Photos de l'événement
  Send photos: Envoyer les photos
  That report is closed: Ce signalement est fermé
  The device may have been handed on since it was sent. The report stays as it was, and nothing new was saved. If something has changed, send a new report.: L'appareil a peut-être changé de mains depuis l'envoi. Le signalement reste tel quel, et rien de nouveau n'a été enregistré. Si quelque chose a changé, envoyez un nouveau signalement.
  Nothing at this address: Il n'y a rien à cette adresse
  Check the address, and that you are on the Wi-Fi where you sent your report.: Vérifiez l'adresse, et que vous êtes sur le réseau Wi-Fi où vous avez envoyé votre signalement.
  Not saved yet. Please write what happened.: Pas encore enregistré. Veuillez écrire ce qui s'est passé.
  Not saved yet. The report is too long. Please shorten it.: Pas encore enregistré. Le signalement est trop long. Veuillez le raccourcir.
  You sent this form before, with other details. What is in the form now is not saved yet. At the bottom, choose whether it is a correction or a new report.: Vous avez déjà envoyé ce formulaire avec d'autres détails. Son contenu actuel n'est pas encore enregistré. En bas, choisissez s'il s'agit d'une correction ou d'un nouveau signalement.
  Not saved yet. This report has been corrected too often. Please send it as a new report.: Pas encore enregistré. Ce signalement a été corrigé trop souvent. Veuillez l'envoyer comme nouveau signalement.
  "Not saved: this station's storage is full. Tell the staff, and send it again later.": "Non enregistré : la mémoire de ce poste est pleine. Prévenez le personnel et renvoyez-le plus tard."
  We could not confirm that it was saved. Please send it again. It will not count twice.: Nous n'avons pas pu confirmer l'enregistrement. Veuillez le renvoyer. Il ne comptera pas deux fois.
  No photo was chosen. Please choose one.: Aucune photo n'a été choisie. Veuillez en choisir une.
  A photo was not saved, because it could not be read. Try another photo, or a screenshot of it.: Une photo n'a pas été enregistrée, car elle est illisible. Essayez une autre photo ou une capture d'écran.
  A photo was not saved, because the file is incomplete. Send it again, or take another.: Une photo n'a pas été enregistrée, car le fichier est incomplet. Renvoyez-la ou prenez-en une autre.
  A photo was not saved, because it has too many megapixels. Take it at a lower resolution, or send a screenshot of it.: Une photo n'a pas été enregistrée, car elle a trop de mégapixels. Prenez-la en plus basse résolution ou envoyez une capture d'écran.
  Not every photo was saved. The limit is 10 photos of 20 MB each.: Certaines photos n'ont pas été enregistrées. La limite est de 10 photos de 20 Mo chacune.
  Not every photo arrived, because the connection broke or the station was busy. Please add them again.: Certaines photos ne sont pas arrivées, car la connexion a été coupée ou le poste était occupé. Veuillez les ajouter à nouveau.
  Photos were not saved, because this station's storage is nearly full.: Les photos n'ont pas été enregistrées, car la mémoire de ce poste est presque pleine.
  The photos that you sent before stay with the earlier report. Please add them again if they belong here.: Les photos déjà envoyées restent avec le signalement précédent. Ajoutez-les à nouveau si elles concernent celui-ci.
  "Photos cannot be added or removed: a later report from this device may say the opposite. If this one is true now, send a new report. To remove its photos, take the report back.": "Impossible d'ajouter ou de retirer des photos : un signalement plus récent de cet appareil dit peut-être le contraire. Si celui-ci est vrai maintenant, envoyez un nouveau signalement. Pour enlever ses photos, retirez le signalement."
  "Photos cannot be added or removed: this report is too old to be counted, or was taken back. If it is still happening, send a new report.": "Impossible d'ajouter ou de retirer des photos : ce signalement est trop ancien pour compter, ou a été retiré. Si cela continue, envoyez un nouveau signalement."
  This does not count yet. The station is waiting for its backup copy, and passes it on after that. Please tell the staff.: Ceci ne compte pas encore. Le poste attend sa copie de sauvegarde et le transmettra ensuite. Veuillez prévenir le personnel.
  Your earlier report is not at this station, and may still count. To correct it or take it back, join the Wi-Fi where you sent it.: Votre signalement précédent n'est pas à ce poste, et compte peut-être encore. Pour le corriger ou le retirer, connectez-vous au réseau Wi-Fi où vous l'avez envoyé.
  The report may be in no event, so responders may never see its photos. Its first receipt says why, and lets you correct it.: Le signalement ne fait peut-être partie d'aucun événement, et les secours risquent de ne jamais voir ses photos. Son premier reçu dit pourquoi et permet de le corriger.
  This reads as a question, an offer or a greeting, so it adds to no event. If something is wrong, correct the report and say what is happening.: Ceci ressemble à une question, une offre ou une salutation, et ne compte donc pour aucun événement. Si quelque chose ne va pas, corrigez le signalement et dites ce qui se passe.
  This reads as saying that something is over, or is not true. If it is still happening, correct the report and say so.: Ceci semble dire que quelque chose est terminé ou faux. Si cela continue, corrigez le signalement et dites-le.
  The position that came with it is very far from here, or has latitude and longitude the wrong way round. Please check the place.: La position reçue est très loin d'ici, ou sa latitude et sa longitude sont inversées. Veuillez vérifier le lieu.
  How many people need help? (optional): Combien de personnes ont besoin d'aide ? (facultatif)
  How deep is the water? (optional): Quelle est la hauteur de l'eau ? (facultatif)
  No water, or not sure: Pas d'eau, ou je ne sais pas
  Up to the ankles: Jusqu'aux chevilles
  Up to the knees: Jusqu'aux genoux
  Up to the waist: Jusqu'à la taille
  Up to the chest: Jusqu'à la poitrine
  Over the head: Au-dessus de la tête
  "People:": "Personnes :"
  "Water:": "Eau :"
  "Notice from the responders:": "Avis des secours :"
  "Your call has left this station, and is on the responders' list.": "Votre appel a quitté cette station et figure sur la liste des secours."
  "Your call is not yet known to have left this station. The station keeps trying.": "Il n'est pas encore confirmé que votre appel a quitté cette station. La station continue d'essayer."
  "A responder has seen it. This does not mean that help is on its way.": "Un secouriste l'a vu. Cela ne veut pas dire que les secours sont en route."
  "There is no word yet that anyone has seen it.": "Rien n'indique encore que quelqu'un l'a vu."
  "There is no word yet that anyone has seen your correction.": "Rien n'indique encore que quelqu'un a vu votre correction."
  "There is no answer yet.": "Il n'y a pas encore de réponse."
  "Answer from the responders:": "Réponse des secours :"
  "Time since it was written:": "Écrite il y a :"
  "Check for an answer to your call": "Voir s'il y a une réponse à votre appel"
  "What has become of your call": "Où en est votre appel à l'aide"
  "Write this code down. With it you can check later, from any device on this Wi-Fi. Whoever has it can read the answer.": "Notez ce code. Il permet de vérifier plus tard, depuis n'importe quel appareil sur ce réseau Wi-Fi. Quiconque le connaît peut lire la réponse."
  "Emergency staff read your report, with its photos, place and contact. It is kept until they delete the records of this emergency.": "Le personnel d’urgence lit votre signalement, avec ses photos, son lieu et votre contact. Il est conservé jusqu’à la suppression des dossiers de cette urgence."
  "You ticked “Here, at this station”, and also typed what may be an address. The address is used if it is one. Emergency staff also see that you wrote from this station.": "Vous avez coché « Ici, à ce poste » et aussi écrit ce qui peut être une adresse. Si c’en est une, elle est retenue. Les secours voient aussi que vous avez écrit depuis ce poste."
  "Receipt": "Reçu"
  "This report was not read as a call for help, so expect no answer. If a life is in danger, send a new report, and tick that box.": "Ce signalement n'a pas été compris comme un appel à l'aide : n'attendez pas de réponse. Si une vie est en danger, envoyez un nouveau signalement et cochez cette case."
  "Code of another receipt (optional)": "Code d'un autre reçu (facultatif)"
  "Code on your receipt": "Code figurant sur votre reçu"
  "Check now": "Vérifier maintenant"
  "No report at this station has that code. Check it, and that you are on the Wi-Fi where you sent your report. A code from an exercise ends with it.": "Aucun signalement de cette station n'a ce code. Vérifiez-le, et vérifiez que vous êtes sur le réseau Wi-Fi où vous avez envoyé votre signalement. Le code d'un exercice cesse de fonctionner à la fin de celui-ci."
  "That exercise has ended, and this report was part of it. Nothing was sent. If this is a real emergency, press Send report below.": "Cet exercice est terminé, et ce signalement en faisait partie. Rien n'a été envoyé. S'il s'agit d'une vraie urgence, appuyez sur Envoyer le signalement ci-dessous."
  "The station cannot look it up just now. Please try again.": "La station ne peut pas le vérifier pour l'instant. Veuillez réessayer."
kinds:
  animal: Animaux
  boat: Bateau en détresse
  bridge: Pont effondré
  building: Bâtiment endommagé
  chemical: Fuite de produit chimique
  collapse: Effondrement
  communications: Communications coupées
  crash: Accident de la route
  death: Décès
  debris: Débris
  disease: Épidémie
  earthquake: Tremblement de terre
  evacuation: Évacuation
  explosion: Explosion
  fire: Incendie
  flood: Inondation
  food: Besoin de nourriture
  fuel: Besoin de carburant
  gas: Fuite de gaz
  landslide: Glissement de terrain
  levee: Rupture de digue ou de barrage
  medical: Urgence médicale
  missing: Personne disparue
  power: Panne d'électricité
  rescue: Personnes coincées
  road: Route bloquée
  security: Pillage ou violence
  sewage: Débordement d'égouts
  shelter: Besoin d'un abri
  sinkhole: Affaissement du sol
  supplies: Besoin de fournitures
  tornado: Tornade
  tree: Arbre tombé
  tsunami: Tsunami
  water: Besoin d'eau potable
