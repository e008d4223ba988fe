package page

import (
	"cmp"
	"net/http"

	"golang.org/x/text/language"

	"crest/internal/model/rules"
)

// Language is "en" or "es".
type Language string

const (
	english Language = "en"
	spanish Language = "es"
)

var matcher = language.NewMatcher([]language.Tag{language.English, language.Spanish})

// LanguageOf goes by the address's lang, or else by what the browser prefers.
func LanguageOf(r *http.Request) Language {
	_, index := language.MatchStrings(matcher, r.URL.Query().Get("lang"), r.Header.Get("Accept-Language"))
	return [...]Language{english, spanish}[index]
}

// Other returns the language that l is not.
func (l Language) Other() Language { return Language(l.T(string(spanish), string(english))) }

// T chooses between a text's two versions.
func (l Language) T(en, es string) string {
	if l == spanish {
		return es
	}
	return en
}

// Message is something to tell a sender, in both languages.
type Message struct{ EN, ES string }

// Why a report was not saved.
var (
	Empty = Message{
		"Not saved yet. Please write what happened.",
		"Aún no se guardó. Escriba qué pasó, por favor."}
	TooLong = Message{
		"Not saved yet. The report is too long. Please shorten it.",
		"Aún no se guardó. El reporte es demasiado largo. Acórtelo, por favor."}
	Changed = Message{
		"You sent this form before, with other details. What is in the form now is not saved yet. At the bottom, choose whether it is a correction or a new report.",
		"Ya envió este formulario con otros datos. Lo que hay ahora en el formulario aún no se guardó. Abajo, elija si es una corrección o un reporte nuevo."}
	TooManyVersions = Message{
		"Not saved yet. This report has been corrected too often. Please send it as a new report.",
		"Aún no se guardó. Este reporte se corrigió demasiadas veces. Envíelo como reporte nuevo, por favor."}
	DiskFull = Message{
		"Not saved: this station's storage is full. Tell the staff, and send it again later.",
		"No se guardó: la memoria de esta estación está llena. Avise al personal y envíelo de nuevo más tarde."}
	TryAgain = Message{
		"We could not confirm that it was saved. Please send it again. It will not count twice.",
		"No pudimos confirmar que se guardó. Envíelo de nuevo, por favor. No se contará dos veces."}
	NoPhoto = Message{
		"No photo was chosen. Please choose one.",
		"No se eligió ninguna foto. Elija una, por favor."}
)

// Why a photo was not saved.
var (
	PhotoUnreadable = Message{
		"A photo was not saved, because it could not be read. Try another photo, or a screenshot of it.",
		"Una foto no se guardó, porque no se pudo leer. Pruebe con otra foto o con una captura de pantalla."}
	PhotoCutShort = Message{
		"A photo was not saved, because the file is incomplete. Send it again, or take another.",
		"Una foto no se guardó, porque el archivo está incompleto. Envíela de nuevo o tome otra."}
	PhotoTooManyPixels = Message{
		"A photo was not saved, because it has too many megapixels. Take it at a lower resolution, or send a screenshot of it.",
		"Una foto no se guardó, porque tiene demasiados megapíxeles. Tómela con menos resolución o envíe una captura de pantalla."}
	PhotoTooLarge = Message{
		"Not every photo was saved. The limit is 10 photos of 20 MB each.",
		"No se guardaron todas las fotos. El límite es de 10 fotos de 20 MB cada una."}
	PhotoInterrupted = Message{
		"Not every photo arrived, because the connection broke or the station was busy. Please add them again.",
		"No llegaron todas las fotos, porque se cortó la conexión o la estación estaba ocupada. Añádalas de nuevo, por favor."}
	PhotoNoRoom = Message{
		"Photos were not saved, because this station's storage is nearly full.",
		"No se guardaron las fotos, porque la memoria de esta estación está casi llena."}
	PhotosStayBehind = Message{
		"The photos that you sent before stay with the earlier report. Please add them again if they belong here.",
		"Las fotos que envió antes quedan con el reporte anterior. Añádalas de nuevo si corresponden a este."}
	PhotoAfterAllClear = Message{
		"Photos cannot be added or removed: a later report from this device may say the opposite. If this one is true now, send a new report. To remove its photos, take the report back.",
		"No se pueden añadir ni quitar fotos: un reporte posterior de este dispositivo puede decir lo contrario. Si este es cierto ahora, envíe un reporte nuevo. Para quitar sus fotos, retire el reporte."}
	PhotoTooLate = Message{
		"Photos cannot be added or removed: this report is too old to be counted, or was taken back. If it is still happening, send a new report.",
		"No se pueden añadir ni quitar fotos: este reporte es demasiado antiguo para contarse, o se retiró. Si sigue ocurriendo, envíe un reporte nuevo."}
)

// Why a saved report may not do what its sender expects.
var (
	Held = Message{
		"This does not count yet. The station is waiting for its backup copy, and passes it on after that. Please tell the staff.",
		"Esto aún no cuenta. La estación espera su copia de respaldo y lo enviará después. Avise al personal, por favor."}
	EarlierIsElsewhere = Message{
		"Your earlier report is not at this station, and may still count. To correct it or take it back, join the Wi-Fi where you sent it.",
		"Su reporte anterior no está en esta estación, y quizá siga contando. Para corregirlo o retirarlo, conéctese a la red Wi-Fi donde lo envió."}
	MayGoUnseen = Message{
		"The report may be in no event, so responders may never see its photos. Its first receipt says why, and lets you correct it.",
		"Quizá el reporte no esté en ningún suceso, y nadie vea sus fotos. Su primer recibo dice por qué, y permite corregirlo."}
)

// How a saved report was read.
var (
	ReadAsAside = Message{
		"This reads as a question, an offer or a greeting, so it adds to no event. If something is wrong, correct the report and say what is happening.",
		"Esto se lee como una pregunta, un ofrecimiento o un saludo, así que no suma a ningún suceso. Si algo va mal, corrija el reporte y diga qué está pasando."}
	ReadAsDispute = Message{
		"This reads as saying that something is over, or is not true. If it is still happening, correct the report and say so.",
		"Esto se lee como que algo ya terminó o no es cierto. Si sigue ocurriendo, corrija el reporte y dígalo."}
	DoubtfulPosition = Message{
		"The position that came with it is very far from here, or has latitude and longitude the wrong way round. Please check the place.",
		"La posición que trae está muy lejos de aquí, o tiene la latitud y la longitud al revés. Revise el lugar, por favor."}
)

// Label names a kind. One that an operator added has only the label in the rules.
func (l Language) Label(k rules.Kind) string {
	return l.T(k.Label, cmp.Or(spanishKinds[k.Name], k.Label))
}

var spanishKinds = map[string]string{
	"animal": "Animales", "boat": "Embarcación en peligro", "bridge": "Puente caído", "building": "Edificio dañado",
	"chemical": "Derrame químico", "collapse": "Derrumbe", "communications": "Sin comunicaciones", "crash": "Accidente",
	"death": "Muertes", "debris": "Escombros", "disease": "Brote de enfermedad", "earthquake": "Terremoto",
	"evacuation": "Evacuación", "explosion": "Explosión", "fire": "Incendio", "flood": "Inundación", "food": "Falta comida",
	"fuel": "Falta combustible", "gas": "Fuga de gas", "landslide": "Deslizamiento de tierra", "levee": "Dique o presa",
	"medical": "Ayuda médica", "missing": "Persona desaparecida", "power": "Sin electricidad", "rescue": "Personas atrapadas",
	"road": "Camino bloqueado", "security": "Violencia o saqueo", "sewage": "Aguas negras", "shelter": "Falta refugio",
	"sinkhole": "Socavón", "supplies": "Faltan suministros", "tornado": "Tornado", "tree": "Árbol caído", "tsunami": "Tsunami",
	"water": "Falta agua potable",
}
