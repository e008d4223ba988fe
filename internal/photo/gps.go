package photo

import "crest/internal/model/geo"

// The tag of the GPS directory, and the tags in it.
const (
	tagGPS        = 0x8825
	tagNorthSouth = 1
	tagLatitude   = 2
	tagEastWest   = 3
	tagLongitude  = 4
	tagStatus     = 9
	tagAccuracy   = 31
)

// Position returns where a photo was taken, by its EXIF block, and the accuracy
// if that is stated. The start of the file is enough if it holds the block.
func Position(file []byte) (lat, lon, accuracyM float64, ok bool) {
	var t tiff
	if isHEIC(file) {
		t = heicExif(file)
	} else if exif := formats[mediaTypeOf(file)].exif; exif != nil {
		t = exif(file)
	}
	gps := t.offset(t.find(t.root(), tagGPS))
	if gps == 0 {
		return 0, 0, 0, false
	}
	letter := func(tag uint16) byte { return t.find(gps, tag)[8] }
	degrees := func(tag uint16) float64 {
		e := t.find(gps, tag)
		if t.offset(e)+3*8 > int64(len(t)) {
			return 0 // without its minutes it would be another place
		}
		return t.fraction(e, 0) + t.fraction(e, 1)/60 + t.fraction(e, 2)/3600
	}
	// Phones without a fix, and apps that hide it, leave zeros or 0/0.
	lat, lon = degrees(tagLatitude), degrees(tagLongitude)
	if lat == 0 || lon == 0 || !geo.OnEarth(lat, lon) || letter(tagStatus) == 'V' {
		return 0, 0, 0, false
	}
	if letter(tagNorthSouth) == 'S' && lat > 0 {
		lat = -lat
	}
	if letter(tagEastWest) == 'W' && lon > 0 {
		lon = -lon
	}
	return lat, lon, max(t.fraction(t.find(gps, tagAccuracy), 0), 0), true
}
