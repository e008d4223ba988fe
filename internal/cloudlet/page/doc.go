// Package page writes the pages that citizens see: the form, the receipt, and
// the page for adding a photo. They need no script, cookie or second request, so
// they work in the cut-down browser that a phone opens on joining a network.
//
// # The form
//
// The page is at most 30 KB. It offers the 150 nearest listed places. An address in the story or the place box, or a name in
// the box that need not be the station's, counts for more than the tick "Here, at this station". The tick is saved all the same, and
// tells where the sender is. A possible plea gets a code, as a call does.
//
// Typed text outlasts going back, a change of language and any failure. Sending twice makes one report, and reloading a receipt
// undoes no later words and removes no later photo. If a connection breaks, the fields that arrived whole are saved, and sending
// again adds the rest. If a correction breaks off and is then reworded, the form quotes the words that broke off, with a box to
// take them back.
//
// Once a drill has ended, a page that posts a text which it saved in the drill gets the form back, and is asked to send it again
// if it is real. Any other text is saved at once.
//
// # The receipt
//
// The receipt of a possible plea asks whether a life is in danger. A yes makes the call, with any place that has been typed on
// the receipt. A no takes the report off the commanders' list of possible pleas.
//
// The receipt is green if the report has a place, reads as a known trouble, lost no photo, is not held, and raises no such
// question.
//
// The sender's own browser quotes each call's words, place and contact beside its answer, so that a volunteer can tell whose is
// whose. The page does not renew itself. A call that is taken back stays with the commanders, so marked. A closed report still
// counts, but nobody can see or change it on the form.
//
// Photos can be added at a short address in the phone's usual browser, since Wi-Fi sign-in browsers often cannot pick files.
//
// The address for photos shows nothing of the report. It works until the report is closed or leaves the window, or its sender may
// have said the opposite. Finish in another browser than the form's closes only that report. Only the form's browser is offered
// another report there, since any other counts as a second reporter. A photo changes a report's place only if it gives the only
// position. Damage in the middle of a photo goes unnoticed.
//
// Answers outlast a cut and a restart. A cloudlet that loses its file `replies` gets the last seven days' answers again.
//
// # Browsers without cookies
//
//   - A cloudlet keeps its last 32,768 notes on open forms. Older forms are closed.
//   - Phones of one make can look alike behind a gateway. If one such phone caches nothing, its Finish also closes the other
//     phones' reports, and the pages that they go back to.
//   - Without scripts, a second tab that is open stays readable until it is reloaded. With scripts but no cookies, an unsent form
//     there does.
//   - Without scripts, a closed page can show again while the cloudlet is down, or if the browser keeps the whole page in memory,
//     which Chromium does not.
//   - Without scripts, or on a form that was itself posted, Back from an error page can lack the last second's typing if the phone
//     was busy as it was sent.
//
// # Who counts as one reporter
//
// The first rule that applies names the device:
//
//  1. A form "for someone else" is a new device.
//  2. "Send another report" keeps the sender's device.
//  3. A browser with cookies is one device for 30 days.
//  4. Behind a gateway, or an address that has brought ten reporters, each form is a new device.
//  5. Otherwise the device is a salted hash of the address and kind of browser.
//
// Past the limit on new reporters, reports share the name `form-crowd`.
//
// # Languages
//
// Some languages need `right_to_left: true`. The package's tests list missing phrases. Kinds that a cluster adds are not
// translated.
package page
