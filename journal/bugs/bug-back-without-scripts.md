# Without scripts or cookies, Back showed the last person's form

**Found by.** A model tester of the form, as a part of bug-back-exposes-last-report.md.

**How it showed.** After "Finish", Back showed the text and the contact. Without cookies, the sender's reports before the last could also still be taken back.

**Cause.** Back asks no server, and only a script that read a cookie blanked the page. Without cookies, only the last form's id was noted as finished.

**Fix.** A kept page fetches a style sheet that is never cached, and that covers the page once its sender has finished. A browser without scripts links to it, and one with scripts adds the link after Back.
Finishing closes every form that its sender had saved by then.

**Tests.** `intake.TestInABrowserWithoutScriptsOrCookiesBackShowsNoFinishedReport`, `TestWithoutCookiesFinishClosesEachOfTheSendersReports`, `TestInABrowserUnsentTextOutlastsBackWhileTheCloudletIsDown`.

**Cost.** A second request for each page without scripts, and after each Back with them. Without scripts the page waits for it. The words are covered, and still in the page's source.

**Pages in memory.** A browser without scripts that restores a page whole from memory fetches nothing. Chromium keeps no page with a plug-in there, so without scripts a page has an empty `object`.
Other browsers, and Chromium on a phone, were not tried.

**Tried and failed.** Chromium 156 still kept a page with a refresh, a video, or a frame that is `no-store`, missing, refused or refreshing. Status 203 works, but would reach every browser and program.
`no-store` on the page makes Back lose unsent text while the cloudlet cannot be reached, which is worse. `Clear-Site-Data` needs TLS, which the form lacks.
