# What Finish closes

## Problem

A model tester, in Chromium at 068a042, pressed Finish on a shared tablet and then played the next person. Without cookies they could read the report and take it back,
after Finish on the receipt for a photo, or after a restart of the cloudlet. With cookies they could still add photos by going back.

Three earlier fixes had each added a table in memory of what was *closed*. A restart emptied the tables, and the page for photos asked none of them. Whatever such a table lacks is open, so every gap exposed someone.

## Options

| Option | Verdict |
|---|---|
| Write the three tables to disk | A lost or full table still opens reports. Not built. |
| `Cache-Control: no-store` | Back then fetches a form with a new id, so a resend counts twice and typed text is lost. |
| Note what is *open*, on disk (7c3041de) | Chosen. Without cookies, a saved form that the notes lack is closed. |

`intake/desk.go` notes where each form came from when it is first saved. Finish closes every form that may be the same browser's, and every page asks the same notes.
A damaged line makes the notebook forget all before it, and a failed write removes the file. Both close reports, and neither costs one.

## Cost

A form's first save and a Finish each wait for one more `fsync`; this was not timed. Behind a gateway, a browser that keeps neither cookies nor a cache closes its look-alikes' reports too.
[An earlier entry](bugs/bug-finish-misses-an-untied-form.md) refused that price. But a stranger can send a new report, while a plea that the next person takes back is a wrong answer.

## Checks

`TestAReportIsOpenUntilItsBrowserIsHandedOn` draws browsers, links and restarts against a one-line model. A second model, which had not written the fix, drove Chromium against real cloudlets, with and without cookies and scripts:
Finish on the photo receipt, `kill -9` before and after Finish, and Finish in another tab. All 16 runs kept the report closed. No other browser was tried.

## Other faults of the form

| It showed | Fix |
|---|---|
| "Send another report" cleared "for someone else", so five families were one reporter | The box stays ticked. |
| That fix's link still named the last family. A volunteer who took the tick off, and wrote "We are all safe now", spoke as that family | The link names nobody. `TestAVolunteersOwnReportIsNotTheLastFamilys`. |
| A reload wiped an unsent report | The draft lies in `window.name`, which needs no cookie. Without scripts a reload still wipes it. |
| A slip onto "Blank form for someone else" wiped it too | That asks first, in a `details` element. |
| A call's receipt said "responders may never see it" | It says what they may lack: the place, or the kind. |
| A receipt never showed the contact | It does. |
