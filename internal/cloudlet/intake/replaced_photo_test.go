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

func TestRemovingPhotosDoesNotUndoAnAllClear(t *testing.T) {
	c := start(t)
	p := c.phone("192.0.2.1")
	landmark := p.open("/").landmark("Peñón")
	edit := p.press(editPath, p.send(p.open("/"), "text", "fire", "landmark", landmark, "photo@", picture()))
	p.send(p.open("/"), "text", "The fire at Peñón is out")
	allClear := c.store.Head()
	got := p.send(edit, "text", "fire", "landmark", landmark, "drop", "1")
	if err := votesAgain(t, c, allClear); err != nil {
		t.Fatal(err)
	}
	expectPage(t, got, 200, "take the report back", "Photos saved: 1")
	expectPage(t, p.press(sendPath+"?do=withdraw", edit), 201, "Taken back")
}

func TestPhotosAreRemovedAfterAnAllClearOfSomethingElse(t *testing.T) {
	p := start(t).phone("192.0.2.1")
	edit := p.press(editPath, p.send(p.open("/"), "text", "fire", "here", "on", "photo@", picture()))
	p.send(p.open("/"), "text", "The power is back on at 12 Elm Street")
	expectPage(t, p.send(edit, "text", "fire", "here", "on", "drop", "1"), 201)
	if got := p.newest(t); got.Photos != 0 || got.Report.Corrects != 1 {
		t.Errorf("saved %+v", got)
	}
}

func TestAPhotoOfAnAllClearDoesNotEndALaterReport(t *testing.T) {
	p := start(t).phone("192.0.2.1")
	receipt := p.send(p.open("/"), "text", "The fire at Peñón is out")
	p.send(p.open("/"), "text", "Fire at Peñón")
	p.addPhoto(receipt, picture())
	p.holds(t, 2, 1)
}
