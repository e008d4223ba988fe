// Package photo turns the photos that phones send into small upright previews,
// and defines the messages that carry previews from cloudlets to the hub.
//
// # The largest photos
//
// A cloudlet makes previews of photos with at most this many pixels:
//
//   - JPEG, of up to 1,000 scans: 52 million; 48 with 4:2:2 colour, 32 with 4:4:4, and 12.8 if progressive.
//   - PNG: 20 million; half if 16-bit, and half again if interlaced.
//   - Still WebP: 13 million.
//   - GIF (its first frame): 25 million.
//   - HEIC in tiles, as phones write it, or with a 320-pixel thumbnail: 25 million.
//   - HEIC in one piece: 12.6 million; a quarter unless 8-bit 4:2:0.
//
// No side may exceed 30,000 pixels. A larger photo stays saved, and its sender is told why it cannot be shown. HEIC is read by
// libheif and libde265, which are under the LGPL. Release archives hold every library's licence.
//
// A preview is an upright JPEG without metadata, 320 pixels long, of 6,000 to 12,000 bytes. A cloudlet makes one preview at a
// time, in up to 115 MB. A full-size photo is a JPEG with every pixel and no metadata, of at most 8 MiB.
package photo
