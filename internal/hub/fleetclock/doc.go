// Package fleetclock keeps the time that the whole fleet goes by. Clock is that time, Watch reports
// jumps of the wall clock, and Poll asks the cloudlets before a hub that has booted trusts its own.
//
// Epochs go by the fleet's clock, which never goes back, and follows most hubs' wall clocks by at most 1 ms a second. After all
// hubs have rebooted, the leader checks the time with the cloudlets. It waits up to a minute for most of them. If the last
// ranking is over an hour old, it waits until at least one answers.
//
// A new cluster whose wall clock is over a year past its release waits for a cloudlet, and starts from the cloudlets' date if
// that is over a year earlier. A smaller error looks like cloudlets with old cards, so check the date before the first start. Two
// hubs whose clocks are plainly wrong wait for the third.
package fleetclock
