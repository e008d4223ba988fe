# Clicks that the board lost, and what it said untruly

## Problem

At 068a042 two browser tests failed on a loaded machine. Each waited in vain after a click, and passed with less load.

## A wrong guess

The board refuses a click within a second of a row's move, and that was the suspect. It was not the cause. There were four (c55f2485), all of which a commander could meet:

| A click was lost because | Fix | Test |
|---|---|---|
| The page was drawn anew between press and release | Nothing is drawn while a button is down | `TestAPressOutlastsADrawing` |
| Rows held still by `:hover`, which misses a new row until the next frame | They go by the pointer's position | `TestRowsStayUnderThePointerAndTheBoardSaysSo` |
| An alarm in the header pushed the rows down | It lies over the page while someone aims | `TestAnAlarmMovesNoRowFromUnderThePointer` |
| One question's late `close` event closed the next | Each question is a new element | `TestAQuestionIsNotEndedByTheOneBefore` |

The rate of failures before and after each was not kept. The tests had faults too. On 32 cores, 32 tabs waited for the browser's one thread, so now eight share it.
A test's pointer also counted as resting after 10 s, which a loaded machine can spend on one step, so it now keeps stirring, except in the test of a resting pointer.

A double click acknowledged a call, and its second half was refused with "Nothing was done". That half is now dropped. At first it was dropped only on rows, but the first half can also put a question's
"Close" or a toast's "Undo" under the pointer: `TestTheSecondOfADoubleClickNeitherConfirmsNorUndoes`.

## Six tabs

Over plain HTTP a browser has six connections to a host, and each tab's stream took one. Web Locks could elect one tab, but need a secure context, as HTTP/2 needs TLS.
A shared worker needs neither (d27561d5). Eight tabs on a running cluster then all worked.

The same check found that a browser which blocks cookies showed a blank page, since reading `sessionStorage` throws there. The token then stays in memory.

## Untrue or out of sight

| It showed | Cause and fix |
|---|---|
| A green "Complete" above "1 cloudlet missing" | The header followed the stream, and the panel waited for the page's data. Both now change together. An observer of every change to the page saw no mismatch while a real cloudlet was paused and resumed, on four pages. |
| Search called a resolved event "not ranked" | It gives the closing. |
| The map stopped fitting new events | Any touch had ended that for good. Only a move or a zoom does, for a minute. |
| A viewer read "[no.] km W of" and "[no.] residents trapped" | A distance with a bearing is shown. So is a count of people in trouble after a trouble, a building or a clause that names nothing. Showing it after any comma was tried, and the property test refused "Hauptstraße, 417 residents trapped". "Care Home 30 residents trapped", with no pause, stays hidden: it reads like "Queens Gate 30". |
