# Sites that are linked, but get no reports

## Problem

A shelter whose Wi-Fi has died still answers every round, with nothing new. The ranking is "Complete", and the shelter looks calm.
Most sites really are silent for much of the time: in a region's lull the median site has a report every 40 minutes.

Each ranking already has every cloudlet's cut, which counts its reports. So a hub can judge this with no byte on the links.

## Options

A script tried each rule on the reports per site and epoch of generated regions: 300 of 1,000 sites, one seed. A false alarm is a working site that is listed.
"Lost" is how many reports a dead site had missed when it was listed.

| Rule | False alarms per 1,000 site-days: a day with a storm; a lull | Median lost: that day; the peak |
|---|---|---|
| No report for 30 minutes | 6,557; 11,483 | 17; 35 |
| No report for 2 hours | 690; 1,800 | 71; 131 |
| Poisson, by the site's own recent rate | 743; 0 | 22; 16 |
| Poisson, by its share of the fleet's reports | 20; 0 | 16; 16 |
| **The same, but trusting a share as if 8 reports had shown it** | **3; 0** | **21; 21** |
| As if 4 had | 3; 0 | 40; 41 |
| As if 8 had, with the lower of a short and a long memory | 3; 0 | 26; 25 |

A site's own rate fails when the storm passes, since every site then falls quiet. Its share does not. Plain Poisson also gave 40 false alarms on the daily case with surges, and the chosen rule none.

**Wrong guess.** Capping each site's reports at four times its usual was meant to keep one import from making the others look silent. A property test found that a rush at one site, during a lull, still listed all 19 others.
Now the busiest site counts as the second busiest.

## Error rates

`go test ./internal/hub/idle -bench . -benchtime 1x` runs the product's rule on new seeds, 21 to 23, with 2,000 cloudlets. The Wi-Fi of 200 dies at a random time in the first half. "Missed" lost 50 reports or more, and were never listed.

| | False alarms | Found | Lost when found: median; 90% | Missed |
|---|---|---|---|---|
| Peak, 5 hours, 389 site-days | 0, 1, 0 | 193 to 196 | 21; 38 to 58 | 1, 0, 0 |
| Lull, 48 hours, 3,700 site-days | 1, 1, 0 | 141 to 148 | 17; 27 to 31 | 8, 6, 4 |
| Day, 1,850 site-days | 1, 5, 6 | 171 to 173 | 20 to 21; 36 to 48 | 21, 21, 21 |

The misses were not traced. They are probably sites that died before they had reports in three epochs, as many do in the lull with which a day begins.

**Real reports are burstier.** The script also took Houston's 311 flooding cases of the ten days around Harvey, in 15 map squares, and Chicago's 311 requests by police district.
The chosen rule, without the two caps, gave 107 false alarms per 1,000 site-days for Houston, and none for Chicago. So expect about one for each site in ten days of a real flood. The board words it as a doubt, and sounds no alarm.

## Limits

- A fleet of one has no share. If most sites die at once, the rest of the fleet is silent too, and they are found late or never.
- A hub follows the cuts only while a board is open, and begins with the last 150 epochs. After a restart it lacks a site that died before those.
