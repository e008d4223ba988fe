// Package streets gives a position to a call that has an address and no usable pin.
//
// Compile turns files of street addresses into a book, which lies beside a hub's settings. The leading
// hub looks each such call up before it commits it. Cloudlets and links never see the book, and a hub
// reads only the few records that a search touches, so a book of any size costs no memory and no start-up.
//
// # Which house a call is put on
//
// The position is good to 100 m. `State Road 12` is not put on `County Road 12`, and the town, its state and the postcode must
// agree too.
//
// Without a town or a postcode, the house must lie around the rough pin, or else within 20 km of the cloudlet (300 km for an
// import). Then an unknown cell of an imported row that may be a town, such as `q7: Pellam`, also leaves the call unplaced. 12
// 1/2 is another house than 12. A call from 12A is put on 12 if the file has no 12A.
//
// A direction or a kind of road counts in any column of the file, whatever its name. A row that says only `Township Rd` is left
// out, with a note. `Oak` with `Hollow Rd` in an unknown column is Oak Hollow Rd. With only `Hollow` in the next column, which
// may be anything, the row is left out, and the note names that column.
//
// A call also gets no position (wording.go) if it gives two addresses, or its words put the trouble elsewhere, as "exit 120" and
// "I live at 120 Main St, and am trapped at the church" do. The addresses do not place corners, earlier calls, calls at a node
// that is cut off, or events.
package streets
