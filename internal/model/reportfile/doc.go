// Package reportfile reads a file of reports in any form that package table
// takes: a spreadsheet, the export of a survey or 311 system, a workload, or
// crest's own export. Every command that takes such a file reads it here.
//
// Reading has two steps. File.Guess looks at the names and at all cells, and proposes a Mapping,
// in which whatever it cannot tell is Undecided. A follower then reads each row as the Mapping
// says, and guesses nothing. A Mapping that the user gives takes the place of the guess. The
// files guess*.go hold the first step, follow*.go the second, and words/ what names and cells mean.
//
// # Files
//
// A row may take 4 MiB, and a workbook 1 GiB unpacked. Each sheet or joined file needs a header. A merged cell counts for each of
// its rows. A formula that crest cannot work out makes its row bad.
//
// In Kobo's JSON or workbook, a member of a repeated group becomes a report if it has its own place and answers. Other members
// count in their submission's row.
//
// # A mapping
//
// Beside its columns, a mapping can settle marks and rows:
//
//	columns:
//	  Fix: {as: accuracy, unit: km}
//	marks:
//	  lo mismo: ditto     # or words
//	rows:
//	  North Subtotal: "?" # skip, report or ditto
//
// A cell such as `Ditto Landing` may be a name or a mark, so crest asks. A saved mapping refuses a column, mark or total that it
// does not list.
//
// A file needs a column of words, tags or photos, or a question of danger. A row with only harmless answers gets the tag
// `answered`. Two houses of one rank are saved as `12 Elm St or 82 Oak St`, and the call is put on neither. Outgoing rows are
// bad. An id that is taken becomes ID~HASH.
//
// A line or area is placed at its middle. A cell tower's or an IP address's position is no pin. Beside an address, neither is a
// county's, or one named after an unknown thing, such as `Vehicle Latitude`.
//
// Rows with one reporter share a vote. So a reporter must be a phone number, an email address or a code such as `ann_7`. A
// withheld number, 911, a role, a name or a survey's device is none. A number that every row has under an unknown name, such as
// the hotline's own, is nobody's contact.
//
// A phone wins over a `sender`, and a `caller` must be a number or handle. A phone is one reporter however it is written, but a
// number of ten digits or fewer has a country code only after `+`.
//
// If a plea stands in a sheet, list or comment that gives no rows, the import stops and quotes the plea. `--sheet` overrules
// that. A person's `name`, also under `caller`, a `status` of one word, and a program's times and hashes are left out. With
// `names: true`, a capitalised `detail` or `remark` of a few words must name a peril to make a call.
//
// # Order
//
// Order matters, because an all-clear ends only an earlier trouble. Rows are sent oldest first. If the file's direction is
// uncertain and matters, crest asks for `--order oldest-first` or `newest-first`. Unless the file shows a 24-hour clock, a time
// without AM or PM may be either.
//
// Files may be imported in any order: an all-clear that may be older than its sender's saved trouble ends nothing. A row without
// a time counts as said at the import. From another machine, an all-clear with a time needs `--token`.
//
// Dates such as 05/07 need no flag if one order puts them in the last two weeks, and the other over two weeks ahead.
//
// # Where rows go
//
// `--dir` works only for a cluster on one machine. A row goes to its `producer`, or else to its reporter's cloudlet, or else to
// the nearest cloudlet that the cluster began with. Retired cloudlets get no rows.
//
// A sender who has reports at another cloudlet stays there, as `imported-elsewhere.txt` notes. Away from its producer, a row's
// "right here" places nothing.
//
// # Importing twice
//
// If a new mapping reads a sender's row differently, the new reading corrects the old.
//
//   - Identical rows without an `id` all count within one file, and once across files. An `id` that only counts the lines may
//     change. A GIS layer's `OBJECTID` or `FID` is no id, so the layer may be published again.
//   - A different `name`, address or photo tells rows apart, even under one `id`. So does a `detail` or `remark` in a call,
//     unless the call has a ticket's id, or a sender, a minute and an address. In a row without a time, that includes a time
//     under an unknown name. A `status` never does.
//   - A note that is added to a saved call is sent as a correction. A number, phone number, clock or date counts as changed if
//     its value differs. If the call has no sender, or its sender has since given the all-clear and the note is no plea, the
//     import names the row and exits with 1. A note on another row is sent only if it makes the row a call.
//
// Cells that no field takes are saved beside the report, and do not change its kind or place. If an earlier release left out what
// tells two rows apart, the import asks for `--twins saved`, if that release imported these very rows in this order, or `--twins
// new`.
package reportfile
