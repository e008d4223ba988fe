package intake

import (
	"testing"

	"crest/internal/photo/phototest"
)

func TestAPhotoInPlaceOfAnotherMovesAndRevivesNothing(t *testing.T) {
	p := start(t).phone("192.0.2.1")
	landmark := p.open("/").landmark("Peñón")
	receipt := p.send(p.open("/"), "text", "fire", "landmark", landmark, "photo@", picture())
	receipt = p.send(p.press(editPath, receipt), "text", "fire", "landmark", landmark, "drop", "1", "photo@", takenFarAway())
	if newest := p.newest(t).Report; newest.CorrectsID == "" || newest.PhotoLocation != nil {
		t.Errorf("the new photo is not saved, or moves the report: %+v", newest)
	}

	edit := p.press(editPath, receipt)
	p.send(p.open("/"), "text", "The fire at Peñón is out")
	head := p.store.Head()
	if got := p.send(edit, "text", "fire", "landmark", landmark, "drop", "1", "photo@", string(phototest.JPEG(2, 64, 48))); p.store.Head() != head || !got.says("Photos cannot be added") {
		t.Errorf("after an all-clear, a photo gives %d, and repeats the report", got.Code)
	}
}
