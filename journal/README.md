# Journal

One file for each design decision: the problem, the options with their numbers, the choice, and what
went wrong on the way. Figures here belong to the day they were taken. Current ones are in
[docs/performance.md](../docs/performance.md). Start with [why-this-design.md](why-this-design.md), and then [where-the-time-goes.md](where-the-time-goes.md).

Each file in [bugs/](bugs/) records one bug: who found it, how it showed, its cause, its fix, its test and its cost. All testers were models.

| Subject | Decisions |
|---|---|
| The rounds | [bounds](bounds.md), [floors](floors.md), [shorter push](shorter-push.md), [step as a coroutine](step-as-a-coroutine.md), [when to learn](when-to-learn.md), [light loads](light-loads.md), [cold start](cold-start.md), [fallback](fallback.md), [catching up](catching-up.md), [shortest epoch](shortest-epoch.md), [Learn and Rank](learn-and-rank.md), [any input](any-input.md), [counting every report](counting-every-report.md), [past epochs](past-epochs.md), [rules in the background](rules-in-the-background.md), [resumed push](resumed-push.md), [on demand](on-demand.md), [drafts](drafts.md), [slowest rankings](slowest-rankings.md), [measured deadlines](measured-deadlines.md), [closings at the cloudlets](closings-at-the-cloudlets.md), [moves at the cloudlets](moves-at-the-cloudlets.md), [districts](districts.md), [teachers](teachers.md), [after the last push](after-the-last-push.md), [the second count](second-count.md), [the catalog's way down](catalog-down.md), [latecomers](latecomers.md), [second Learn](second-learn.md), [many requests](many-requests.md), [forwards](a-forward-counts-for-its-first-sender.md), [one owner for a closing](one-owner-for-a-closing.md), [quiet cloudlets](quiet-cloudlets.md), [the newest ranking first](newest-ranking-first.md), [parts of the catalog](parts-of-the-catalog.md), [who is waited for](who-is-waited-for.md), [the leader's CPU](leaders-cpu.md) |
| Events | [reading reports](reading-reports.md), [a sure all-clear](a-sure-all-clear.md), [clustering](clustering.md), [mixture](mixture.md), [stable IDs](stable-ids.md), [other habits](other-habits.md), [identity blind test](identity-blind-test.md), [second blind world](second-blind-world.md), [scripted cases](scripted-cases.md), [hard rules after learning](hard-rules-after-learning.md), [their exceptions](exceptions-to-the-hard-rules.md), [scoring](scoring.md), [workloads](workloads.md), [one likelihood](one-likelihood.md), [small scenes](small-scenes.md), [absence](absence.md), [rare names](rare-names.md), [trained reader](trained-reader.md), [places](places.md), [large gazetteer](large-gazetteer.md), [mentions and evacuees](mentions-and-evacuees.md), [fresh wide inputs](fresh-wide-inputs.md), [register of IDs](register-of-ids.md), [five languages](five-languages.md), [last known](last-known.md), [a second opinion](second-opinion.md), [learnt all-clears](learnt-all-clears.md), [needless changes](needless-changes.md), [what each rule earns](what-each-rule-earns.md), [one judge](one-judge.md), [fitted joins](fitted-joins.md), [wrong joins](wrong-joins.md), [the real files](real-files-by-eye.md), [wording table](wording-table.md), [grouping scores](grouping-scores.md), [the region case](region-case.md), [local identity](local-identity.md), [real pleas](doubtful-messages.md), [linking](linking.md), [second rows](second-rows.md), [the reader's cost](reader-cost.md), [the reader's figures](figures-of-the-reader.md), [every world against the release](every-world-against-the-release.md), [after the fixes](worlds-after-the-fixes.md), [good news beside a plea](good-news-beside-a-plea.md) |
| Links | [ranking lane](ranking-lane.md), [link handshake](link-handshake.md), [link budget](link-budget.md), [difficult networks](difficult-networks.md), [shared lines](shared-lines.md), [any way home](any-way-home.md), [a displaced original](a-displaced-original.md), [a successor that is ready](standby.md), [a full line](a-full-line.md), [where a region's bytes went](where-a-regions-bytes-went.md), [who a new leader waits for](who-a-new-leader-waits-for.md), [scattering the answers](scattering-the-answers.md), [a stalled link at the cut](a-stalled-link-at-the-cut.md), [turns at the learning cut](turns-at-the-learning-cut.md), [five times the peak](five-times-the-peak.md) |
| Cloudlets | [report store](report-store.md), [store repair](store-repair.md), [cuts and clocks](cuts-and-clocks.md), [mirror](mirror.md), [cloudlet under load](cloudlet-under-load.md), [hot paths](hot-paths.md), [the form](citizens-form.md), [local network](local-network.md), [origins](origins.md), [custody](custody.md), [corrections across cloudlets](corrections-across-cloudlets.md), [forks of a history](forks-of-a-history.md), [finish](finish.md), [form languages](form-languages.md), [cut off](cut-off.md), [card wear](card-wear.md), [report tape](report-tape.md), [socket to receipt](socket-to-receipt.md), [slow receipts](slow-receipts.md), [other interfaces](other-interfaces.md), [a replica for carried logs](carried-replica.md), [census of carried reports](census-of-carried-reports.md), [drills](drill-in-the-rules.md) |
| Hubs | [ledger](ledger.md), [after the commit](after-the-commit.md), [hub failover](hub-failover.md), [lost hub disks](lost-hub-disks.md), [API and board](api-and-board.md), [hub clock](hub-clock.md), [cluster identity](cluster-identity.md), [rulings once](rulings-once.md), [what a viewer sees](what-a-viewer-sees.md), [why not ranked](why-not-ranked.md), [sealed history](sealed-history.md), [changing hubs](changing-hubs.md), [hubs far apart](hubs-far-apart.md), [a quicker election](a-quicker-election.md), [an understudy](an-understudy.md), [incidents](incidents.md), [lost clicks](lost-clicks.md), [tokens for districts](tokens-for-districts.md), [pins and weights](pins-and-weights.md), [SMS and map feeds](sms-and-map-feeds.md), [a state's month](a-states-month.md), [summary of history](summary-of-history.md), [an idle hub](an-idle-hub.md), [a shift at the board](a-shift-at-the-board.md), [splitting the hub](hub-split.md), [an incident's height](an-incidents-height.md), [feeds for TAK and proxies](feeds-for-tak-and-proxies.md), [steps as deltas](steps-as-deltas.md), [idle parts](idle-small-parts.md), [the heap's growth](heap-growth.md), [rankings sent ahead](rankings-sent-ahead.md), [from the last push to the entry](the-last-tenth-of-a-second.md), [a lost packet between hubs](a-lost-packet-between-hubs.md), [one way to a reader](one-way-to-a-reader.md), [the board of a region](the-board-of-a-region.md), [idle sites](idle-sites.md), [the daily hub](the-daily-hub.md) |
| Calls | [calls](calls.md), [calls as sets](calls-as-sets.md), [calls in few bytes](calls-in-few-bytes.md), [triage](triage.md), [many boards](many-boards.md), [answers to callers](answers-to-callers.md), [street addresses](street-addresses.md), [calls index](calls-index.md), [a census of districts](a-census-of-districts.md), [calls by every way](calls-by-every-way.md), [decisions as a set](decisions-as-a-set.md), [gravest first](gravest-first.md), [judged once](a-call-is-judged-once.md), [one meaning for a decision](a-decision-means-the-same-everywhere.md), [possible pleas](possible-pleas.md), [a possible plea as a household](possible-plea-as-household.md), [what a text answers](what-a-text-answers.md), [every part of an address](every-part-of-an-address.md), [following a caller](following-a-caller.md), [fewer possible pleas](fewer-possible-pleas.md), [scenes](scenes.md) |
| Photos | [previews](previews.md), [fetching photos](fetching-photos.md), [when someone looks](photos-when-someone-looks.md), [the first photos of a region](a-regions-first-photos.md) |
| Running it | [local cluster](local-cluster.md), [deployment](deployment.md), [import](import.md), [safe defaults](safe-defaults.md), [admitted limits](admitted-limits.md), [marking the open bugs](marking-the-open-bugs.md), [library assumptions](library-assumptions.md), [import mappings](import-mappings.md), [upgrades](upgrades.md), [cloudlets from afar](cloudlets-from-afar.md), [import blind test](import-blind-test.md), [imports without more guesses](imports-without-more-guesses.md), [relocating patches](relocating-patches.md), [the access point](access-point.md), [webhooks](webhooks.md), [webhooks rebuilt](webhooks-rebuilt.md), [operations](operations.md), [whole rows at a switch](whole-rows-at-a-switch.md), [real calls in the index](real-calls-in-the-index.md), [what a switch leaves behind](what-a-switch-leaves-behind.md), [words across a switch](words-across-a-switch.md), [cutting the manual](cutting-the-manual.md), [settling the promises](settling-the-promises.md) |
| Measuring and testing | [figures at e62e221](figures-at-e62e221.md), [baseline](baseline.md), [benchmark](benchmark.md), [link emulator](link-emulator.md), [rivals](rivals.md), [the last check](the-last-check.md), [history checker](history-checker.md), [what the torture missed](what-the-torture-missed.md), [separate machines](separate-machines.md), [many machines](many-machines.md), [ten thousand](ten-thousand.md), [tests that fail sometimes](tests-that-fail-sometimes.md), [found in a browser](found-in-a-browser.md), [the length of CI](length-of-ci.md), [review of loosened checks](review-of-loosened-checks.md), [seeds 701240 and 63004](seeds-701240-and-63004.md), [state case workload](state-case-workload.md), [last fault check](last-fault-check.md), [figures at 5bd275c](figures-at-5bd275c.md), [independent check of the redesigns](independent-check-of-the-redesigns.md), [figures at 62bce8a](figures-at-62bce8a.md), [the state on many machines](state-on-many-machines.md), [the check after cut-off work and upgrades](check-after-cut-off-and-upgrades.md), [a stricter torture](a-stricter-torture.md), [independent count](independent-count.md), [the tail](the-tail.md), [cost of the fixes after 2a105fa](cost-of-the-fixes-after-2a105fa.md), [tortures at 12cae5ee](tortures-at-12cae5ee.md), [tortures after the fixes](tortures-after-the-fixes.md), [checks that can fail](checks-that-can-fail.md), [recorder runs](recorder-runs.md), [review of changed tests](review-of-changed-tests.md), [of the speed work's](review-of-the-speed-works-tests.md), [and of the bug fixes'](review-of-the-bug-fixes-tests.md), [the whole system from a seed](whole-system-from-a-seed.md), [the region's benchmark](benchmark-of-the-region.md), [the region on real processes](region-on-real-processes.md), [twelve tortures](twelve-tortures.md), [runs with districts apart](districts-apart-runs.md), [the last fault runs](last-fault-runs.md), [tortures of old doubts](tortures-of-old-doubts.md), [the upgrade from 2a105fa](upgrade-from-2a105fa.md), [where the time goes](where-the-time-goes.md), [new seeds](new-seeds.md), [the proof by an outsider](proof-by-an-outsider.md), [an independent shift](an-independent-shift.md), [a technician's season](a-technicians-season.md), [the upgrade from 2664c3bb](upgrade-from-2664c3bb.md), [timing against 2664c3bb](timing-against-2664c3bb.md), [timing the speed work](timing-the-speed-work.md), [figures before 21001be6](figures-before-21001be6.md), [the last build at full size](the-last-build-at-full-size.md), [timing the last build](timing-the-last-build.md), [the check after the last fixes](the-check-after-the-fixes.md), [figures at e376f1dc](figures-at-e376f1dc.md) |
