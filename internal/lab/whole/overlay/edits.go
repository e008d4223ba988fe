package overlay

// edit replaces text in one file of the standard library. The text must be there once, or, with everywhere, at least once.
type edit struct {
	file, old, new string
	everywhere     bool
}

func replace(file, old, with string) edit { return edit{file: file, old: old, new: with} }

// after adds a line below one that is there.
func after(file, line, added string) edit { return replace(file, line+"\n", line+"\n"+added+"\n") }

// instead makes a function do something else.
func instead(file, header, body string) edit { return after(file, header, "if true {"+body+"}") }

// added names the files of the folder added, by the package that each joins.
var added = map[string]string{"runtime": "runtime.go.txt", "internal/runtime/maps": "maps.go.txt", "syscall": "syscall.go.txt"}

// scheduling runs one goroutine at a time, each until it waits, in an order that the seed decides.
var scheduling = []edit{
	after("runtime/runtime2.go", "	bubble  *synctestBubble", "simProcess *SimProcess"),
	after("runtime/proc.go", "		newg.bubble = callergp.bubble", "newg.simProcess = callergp.simProcess"),
	after("runtime/proc.go", "	gp.bubble = nil", "gp.simProcess = nil"),
	replace("time/sleep.go", "return newTimer(when(d), 0, goFunc, f, nil)", "p := runtime.SimCurrent()\nreturn newTimer(when(d), 0, goFunc, func() { p.Join(); f() }, nil)"),
	after("time/sleep.go", "package time", `import "runtime"`),

	replace("runtime/os_linux.go", "numCPUStartup = getCPUCount()", "numCPUStartup = 1"),
	replace("runtime/proc.go", "	if procresize(procs) != nil {\n		throw(\"unknown runnable", "procs, sched.customGOMAXPROCS = 1, true\nif procresize(procs) != nil {\nthrow(\"unknown runnable"),
	instead("runtime/debug.go", "func GOMAXPROCS(n int) int {", "return 1"),
	instead("runtime/proc.go", "func retake(now int64) uint32 {", "return 0"),
	after("runtime/proc.go", "func LockOSThread() {", "if getg().bubble != nil { return }"),
	after("runtime/proc.go", "func runqput(pp *p, gp *g, next bool) {", "if gp.bubble != nil { simPut(gp, next); return }"),
	after("runtime/proc.go", "func globrunqput(gp *g) {", "if gp.bubble != nil { simPut(gp, false); return }"),
	after("runtime/proc.go", "func runqempty(pp *p) bool {", "if simHasWork() { return false }"),
	replace("runtime/proc.go", "	// Poll network.\n", "for simHasWork() { if gp := simQueue.pop(); !simWithhold(gp) { return gp, false, false } }\n"),
	replace("internal/sync/mutex.go", "starvationThresholdNs = 1e6", "starvationThresholdNs = 1e18"),
	replace("runtime/panic.go", "	preprintpanics(&p)\n", "if gp.simProcess != nil { runningPanicDefers.Add(-1); SimPanic(e) }\npreprintpanics(&p)\n"),
}

// clocks make time virtual. It moves on once every goroutine waits, whatever for.
var clocks = []edit{
	replace("runtime/synctest.go", "bubble.now = synctestBaseTime", "bubble.now = simStart"),
	instead("runtime/time.go", "func time_runtimeNow() (sec int64, nsec int32, mono int64) {", "return simNow()"),
	replace("time/time.go", "var startNano int64 = runtimeNano() - 1", "var startNano int64"),
	after("runtime/runtime2.go", "	waitReasonSynctestSelect:        true,", `waitReasonChanReceive: true, waitReasonChanSend: true, waitReasonSelect: true,
		waitReasonSemacquire: true, waitReasonSyncWaitGroupWait: true,
		waitReasonSyncMutexLock: true, waitReasonSyncRWMutexRLock: true, waitReasonSyncRWMutexLock: true,`),
}

// randomness comes from the seed.
var randomness = []edit{
	replace("runtime/rand.go", "	globalRand.state.Init(*seed)\n", "clear(seed[:])\nglobalRand.state.Init(*seed)\n"),
	after("runtime/rand.go", "func rand() uint64 {", "if gp := getg(); gp == gp.m.curg { return SimRandom() }"),
	replace("runtime/rand.go", "mp.cheaprand = rand()", "mp.cheaprand = bootstrapRand()"),
	instead("runtime/rand.go", "func maps_rand() uint64 {", "return simMapSeed()"),
	replace("runtime/select.go", "cheaprandn(uint32(norder + 1))", "uint32(SimRandom() % uint64(norder+1))"),
	replace("runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(simRoll(&simDice[0]))"),
	after("internal/syscall/unix/getrandom.go", "package unix", `import "runtime"`),
	instead("internal/syscall/unix/getrandom.go", "func GetRandom(p []byte, flags GetRandomFlag) (n int, err error) {",
		"for i := range p { p[i] = byte(runtime.SimRandom()) }; return len(p), nil"),

	hashWithoutAddresses("map.go"), hashWithoutAddresses("table.go"), hashWithoutAddresses("runtime.go"), hashWithoutAddresses("runtime_fast64.go"),
}

func hashWithoutAddresses(file string) edit {
	return edit{file: "internal/runtime/maps/" + file, old: "typ.Hasher(", new: "simHasher(typ, ", everywhere: true}
}

// collector runs while all else stands still, and leaves no trace.
var collector = []edit{
	after("runtime/mgc.go", "func (t gcTrigger) test() bool {", "if t.kind == gcTriggerHeap { simCollect() }; if t.kind != gcTriggerCycle { return false }"),
	after("runtime/mgc.go", "func GC() {", "if getg().bubble != nil { return }"),
	instead("runtime/mgcscavenge.go", "func (s *scavengerState) wake() {", "return"),
	instead("runtime/mfinal.go", "func SetFinalizer(obj any, finalizer any) {", "return"),
	instead("runtime/mcleanup.go", "func AddCleanup[T, S any](ptr *T, cleanup func(S), arg S) Cleanup {", "return Cleanup{}"),
}

const (
	simulated = "if runtime.SimCurrent() != nil "
	polls     = "internal/poll/fd_poll_runtime.go"
)

// kernel hands each system call of a simulated process to syscall.SimKernel.
var kernel = []edit{
	after("syscall/syscall_linux.go", "func RawSyscall6(trap, a1, a2, a3, a4, a5, a6 uintptr) (r1, r2 uintptr, err Errno) {", simulated+"{ return simCall(trap, a1, a2, a3, a4, a5, a6) }"),
	after("syscall/syscall_linux.go", "func Syscall(trap, a1, a2, a3 uintptr) (r1, r2 uintptr, err Errno) {", simulated+"{ return simCall(trap, a1, a2, a3, 0, 0, 0) }"),
	after("syscall/syscall_linux.go", "func Syscall6(trap, a1, a2, a3, a4, a5, a6 uintptr) (r1, r2 uintptr, err Errno) {", simulated+"{ return simCall(trap, a1, a2, a3, a4, a5, a6) }"),
	after("syscall/exec_unix.go", "func forkExec(argv0 string, argv []string, attr *ProcAttr) (pid int, err error) {", simulated+"{ return SimKernel.Start(argv, attr.Files) }"),
	instead("internal/syscall/unix/fcntl_unix.go", "func Fcntl(fd int, cmd int, arg int) (int, error) {",
		"n, _, err := syscall.Syscall(syscall.SYS_FCNTL, uintptr(fd), uintptr(cmd), uintptr(arg)); if err != 0 { return -1, err }; return int(n), nil"),
	after("os/proc.go", "func Exit(code int) {", simulated+"{ syscall.SimKernel.Exit(code) }"),
	replace("os/proc.go", "return syscall.Getuid()", "return 1000"),
	replace("os/proc.go", "return syscall.Geteuid()", "return 1000"),
	replace("os/exec.go", "return syscall.Getpid()", "return 1"),

	after(polls, "package poll", `import "runtime"`),
	instead(polls, "func (pd *pollDesc) init(fd *FD) error {",
		"if runtime.SimCurrent() == nil || !syscall.SimKernel.CanPoll(fd.Sysfd) { return syscall.EPERM }; pd.runtimeCtx = uintptr(fd.Sysfd); return nil"),
	replace(polls, "	runtime_pollClose(pd.runtimeCtx)\n", ""),
	replace(polls, "runtime_pollUnblock(pd.runtimeCtx)", "syscall.SimKernel.EndPolls(int(pd.runtimeCtx))"),
	replace(polls, "runtime_pollReset(pd.runtimeCtx,", "syscall.SimKernel.CheckPoll(int(pd.runtimeCtx),"),
	replace(polls, "runtime_pollWait(pd.runtimeCtx,", "syscall.SimKernel.AwaitPoll(int(pd.runtimeCtx),"),
	replace(polls, "runtime_pollSetDeadline(fd.pd.runtimeCtx,", "syscall.SimKernel.SetDeadline(int(fd.pd.runtimeCtx),"),
}
