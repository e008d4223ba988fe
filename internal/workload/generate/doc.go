// Package generate makes seeded workloads with ground truth, as messy as the
// reports of a real disaster. The same options give the same bytes on any number
// of cores. The worlds' words are in worlds/*.yaml, and owe nothing to the rules
// that crest reads them with.
//
// A case sets the fleet and the load, a world the words and geography, and a shape the events' scores.
//
//   - `daily`: 400 cloudlets take 2 million reports an hour, each behind a link of its own.
//   - `state`: 1,000 cloudlets take 5 million, in 64 districts whose loads differ a hundredfold. A quarter of an event's reports,
//     and sometimes all, come from other districts. Half of the cloudlets are in meshes, and a twentieth have 22 kbps with
//     stalls.
//   - `night`: the same state takes 4,000 reports an hour, and two thirds are chatter.
//   - `region`: 2,000 cloudlets with the state's links, in 300 districts of 1,000 km².
//
// The same flags give the same bytes on one processor architecture.
//
// # Worlds
//
// Each --world is hard in its own way. Those from `template` on come from a second generator.
//
//   - `gulf`: a hurricane, in English and Spanish. A third of reports have no pin, or a wrong one.
//   - `highlands`: an earthquake in narrow valleys, with more typos and worse pins.
//   - `hostile`: inputs that strain the proof, chosen by `--shape`.
//   - `template`: landmarks recur.
//   - `nicknames`: each cloudlet has its own name for an event.
//   - `tags`: mostly tags alone, many of them unknown.
//   - `nameless`: two texts in three name no place.
//   - `evacuated`: nine in ten write from distant shelters.
//   - `namesakes`: one name in two towns, and neighbours that mention each other.
//   - `reserve`: an earthquake, half in Spanish.
//   - `bulletin`: five aliases a place, and unknown troubles. Its `truth` counts questions, which crest does not.
//
// # Shapes
//
// Each --shape adds some events:
//
//   - `flat`: up to 500 events within 3% of rank 25. The second generator has only this shape.
//   - `split`: a top-3 event told as ten fragments, each below rank 25.
//   - `surge`: a new event of about rank 8 in the last 2 s of the third epoch, and of every fourth after it.
//
// # The region
//
//   - Names: a landmark or nickname is unique in its district, and a town within 60 km. Some events have the kind and name of one
//     in another district.
//   - Gazetteer: it has two fifths of the busy landmarks, most towns and no streets. So a name may be listed only for its
//     namesake far away.
//   - Storm: one crosses the region each day, and `--phase day --duration 336h` gives 14. Its hours are 12 epochs each, so a
//     short `--epoch` hastens it.
//   - Events: about 3,800 are reported in the peak hour. They spread, fall silent, return and gain nicknames. A few are up to 14
//     km long.
//   - Shelters: a quarter of an event's reports, and sometimes all, come from elsewhere, mostly from districts 40 to 250 km away.
//     Most of those have the shelter's pin, or none.
//   - Pleas: half a percent of reports (`--pleas`), beside the calls that events and homes make. Their `truth` begins with
//     `plea-`.
//   - Faults: whole districts are cut off until 40% of the cloudlets are (`--dark`), for 1 to 72 hours, and a tenth of those for
//     ever. Their reports are still in the file.
//
// `crest-bench simulate` goes on until every report has counted, so it plays out each dark spell, and ends an endless one just
// after the last report. Use `--dark 0` for a short run. A small region has few namesakes, so judge grouping at full size.
package generate
