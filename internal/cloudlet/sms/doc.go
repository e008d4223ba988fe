// Package sms saves text messages as reports, and texts commanders' answers back.
//
// A gateway gets its reply only once the report is durable, and sends a message again until it has one.
// The gateway's ID of the message is the report's, so a retry counts once.
// question.go asks whether a life is in danger, and pace.go keeps two machines from texting each other for ever.
//
// # Replies
//
// A receipt is in English and Spanish. In a drill, every text begins with "EXERCISE", or that word in its language.
// It tells a real victim to reply "REAL", which makes a real call of their last text (drill.go). Their later replies have no such word.
//
// The question is in English, Spanish, French, Haitian Creole or Vietnamese, as the message is. For any other it is in English
// and Spanish, and asks for 1 or 2. Someone who has made a call in the last three hours is not asked.
//
// For a day, a text answers the last question or commander's answer that its phone was sent before it was written. A reply to a
// commander is saved as it is, unless it is a yes, which may be for either. So is a caller's "we are safe". After the question (yesno.go):
//
//   - A yes makes a call of the text that was asked about. One that names another place is a call of its own.
//   - A no takes that text off the list of possible pleas, if it says nothing else but that all are well.
//   - Any other text that is no call gets the question again. If the pause below forbids that, the first text becomes a call, with
//     a remark that says why.
//
// After a restart, or where the order is unsure, a yes counts. A no then counts only if its phone had nothing else to answer.
//
// A number gets each sort of reply at most once in 10 minutes, and that pause doubles with each reply. So a machine that answers
// every text gets at most five at once, and a slower machine only a few more. A restart of the cloudlet resets the pauses.
//
// # Order and retries
//
// With Kannel, the cloudlet takes the smsbox's place (bearerbox.go). Keep `smsc-id` in deploy/kannel.conf, or a long text comes
// in parts. Settings with an `account` and a `send_url` in place of `bearerbox` use Kannel's own `smsbox`, which needs
// `START_SMSBOX=1`. That box loses the texts that it is retrying when it restarts.
//
// A text that cannot be saved, as on a full disk, stays with the gateway and holds up no other.
//
// Messages can change places when a gateway retries them (order.go). An all-clear therefore marks a row only if its time is later
// than each of the sender's other messages. Twilio gives no time, so its messages of the two minutes after a restart or a failed
// save all count as sent at once.
//
// Kannel gives the network's time (`%T`), which can be off by over a day. The time only orders one number's texts, so that does
// no harm. In an export, go by `received`, not by `time`.
//
// Each phone gets its answers in order (answers.go). If the gateway fails, the cloudlet logs why and keeps trying. After an hour,
// the text begins with "Earlier message". An answer that the gateway refuses with 400 is dropped once a newer answer has gone.
// After a day of refusals, it is left to any other cloudlet that has the call. The hubs note which answers were texted, so a new
// disk or a carrier does not repeat them.
//
// Each minute, the cloudlet fetches from Twilio's log any message of over two minutes ago that it lacks, and sends no receipt for
// it, but any question (missed.go).
package sms
