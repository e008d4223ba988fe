package page

// Message is something to tell a sender, in English.
type Message string

// DangerQuestion is asked of the sender of a report that is no call, and may be a plea.
const DangerQuestion Message = "Is a life in danger now?"

// Why a report was not saved.
const (
	Empty           Message = "Not saved yet. Please write what happened."
	TooLong         Message = "Not saved yet. The report is too long. Please shorten it."
	Changed         Message = "You sent this form before, with other details. What is in the form now is not saved yet. At the bottom, choose whether it is a correction or a new report."
	TooManyVersions Message = "Not saved yet. This report has been corrected too often. Please send it as a new report."
	DiskFull        Message = "Not saved: this station's storage is full. Tell the staff, and send it again later."
	TryAgain        Message = "We could not confirm that it was saved. Please send it again. It will not count twice."
	DrillOver       Message = "That exercise has ended, and this report was part of it. Nothing was sent. If this is a real emergency, press Send report below."
	NoPhoto         Message = "No photo was chosen. Please choose one."
)

// Why a photo was not saved.
const (
	PhotoUnreadable    Message = "A photo was not saved, because it could not be read. Try another photo, or a screenshot of it."
	PhotoCutShort      Message = "A photo was not saved, because the file is incomplete. Send it again, or take another."
	PhotoTooManyPixels Message = "A photo was not saved, because it has too many megapixels. Take it at a lower resolution, or send a screenshot of it."
	PhotoTooLarge      Message = "Not every photo was saved. The limit is 10 photos of 20 MB each."
	PhotoInterrupted   Message = "Not every photo arrived, because the connection broke or the station was busy. Please add them again."
	PhotoNoRoom        Message = "Photos were not saved, because this station's storage is nearly full."
	PhotosStayBehind   Message = "The photos that you sent before stay with the earlier report. Please add them again if they belong here."
	PhotoAfterAllClear Message = "Photos cannot be added or removed: a later report from this device may say the opposite. If this one is true now, send a new report. To remove its photos, take the report back."
	PhotoTooLate       Message = "Photos cannot be added or removed: this report is too old to be counted, or was taken back. If it is still happening, send a new report."
)

// Why a saved report may not do what its sender expects.
const (
	Held               Message = "This does not count yet. The station is waiting for its backup copy, and passes it on after that. Please tell the staff."
	EarlierIsElsewhere Message = "Your earlier report is not at this station, and may still count. To correct it or take it back, join the Wi-Fi where you sent it."
	MayGoUnseen        Message = "The report may be in no event, so responders may never see its photos. Its first receipt says why, and lets you correct it."
)

// Why a call's progress cannot be shown.
const (
	WrongCode   Message = "No report at this station has that code. Check it, and that you are on the Wi-Fi where you sent your report. A code from an exercise ends with it."
	CannotCheck Message = "The station cannot look it up just now. Please try again."
)

// How a saved report was read.
const (
	ReadAsAside      Message = "This reads as a question, an offer or a greeting, so it adds to no event. If something is wrong, correct the report and say what is happening."
	ReadAsDispute    Message = "This reads as saying that something is over, or is not true. If it is still happening, correct the report and say so."
	AddressNotHere   Message = "You ticked “Here, at this station”, and also typed what may be an address. The address is used if it is one. Emergency staff also see that you wrote from this station."
	DoubtfulPosition Message = "The position that came with it is very far from here, or has latitude and longitude the wrong way round. Please check the place."
)

// depth is a choice for the depth of water, by an adult's body.
type depth struct {
	Cm    int32
	Words Message
}

var depths = []depth{{10, "Up to the ankles"}, {50, "Up to the knees"}, {100, "Up to the waist"}, {130, "Up to the chest"}, {200, "Over the head"}}

func (view) Depths() []depth { return depths }
