// Package feature reads what Step needs from a report: its kinds, its place
// and the names that it uses.
//
// # Where a report is
//
// locate.go gives the order in which a report's positions count. A listed place must lie within 300 km of a cloudlet. The
// smallest wins, and among namesakes the one in the report's town, or else the nearest. A pin at the cloudlet comes last, since
// people report from shelters.
//
// Anything inside a rough pin or a town wins if it is three times as precise. If the text says that a place is fine, was left or
// is a destination, another place in the text wins. Each source has a precision:
//
//   - Pin, photo: as stated, else 50 m; 500 m for two decimals, 5 km for one.
//   - Written position, or a map's middle: by its digits or zoom, 30 m at best; unused past 5 km.
//   - Listed place: its facility's `extent_m`, or 100 m; 1 km with no facility.
//   - The form's landmark: 250 m, or its extent; 500 m beside another name.
//
// Several positions in one text give their middle, with a precision that reaches them all. Two bare numbers need four decimals,
// or three and a minus sign, or must lie within 300 km.
//
// A pin is not used if it lies at 0, 0, or 300 km from every cloudlet, unless most of a cloudlet's pins show that its own site is
// wrong. With news of a relative in an unlisted town, it is good to 20 km only.
//
// A listed name with no sort of place in it may be a person's (personal.go). It is no place after a title or a relative, or beside
// "family". It outweighs a good pin, or places a plea for one person away from its sender, only where the text gives it as a place.
// "To Garza" does so if the plea is for another, such as "my dad". If the name may be either, a pin at the cloudlet places nothing.
//
// A far pin stays (afar.go) if its sender pleads for themselves or says "here in Garza", or if the name may be a chain store's or
// a long road's. A fire's pin stays unless three senders in the listed town report it too.
//
// "Garza is flooded" reads the same from an evacuee and from an unlisted neighbourhood named Garza. The report counts for the
// neighbourhood only if someone there says "here", and the town reports no flood.
//
// # Names and addresses
//
// `120 N Magnolia St`, `120 Magnolia` and `calle Magnolia #120` are one house. `120 S Magnolia St` and `120 Magnolia Ave` are
// other houses. `45-12` and `177/2` are numbers too. A road keeps its number, so `134 Co Rd 88` is not `134 Co Rd 15`.
//
// A corner is two streets in any order. A house also counts toward its street's event, unless a life is in danger. A flat's
// number alone names no place, so the form asks where. Case, accents and Unicode form never matter. Listed places are also found
// romanised (`Kyiv`), with endings (`в Москве`) and in text without spaces.
//
// A report keeps its best four names, of up to five words. A place named by an everyday word, such as Hope, is found only where
// it is capitalised inside a sentence or is a tag. A name in the text may become an event's name. A person's name does so only if
// the person is missing, or the text does not show that it is a person.
//
// # Pleas and languages
//
// A text moves down the list of possible pleas, but never off it, if nobody in it seems harmed and it tells of no person, is
// plainly an aside, or is about a thing such as a road.
//
// A glossary first puts French, Creole and Vietnamese, with or without accents, into the rough English of `read_as`. A text is
// `unread` if it is in another language, as its letters or its commonest words show, or its glossary lacks a quarter of its
// words. Mixed and romanised texts count, and most mistyped English and Spanish does not.
//
// "False alarm" ends the report that it corrects, or else its sender's last report. The form's "Take back" needs no reading.
//
// A hurricane that opens a clause is read as "the storm", unless the text gives a past year or storm (storm.go).
//
// One clause of trouble is enough for a vote. Forwards count once if they are marked, as by "Fwd:" or "RT", and have one whole
// text. They are their first sender's report, and as new as the last copy.
package feature
