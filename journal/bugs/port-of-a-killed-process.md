# Bug: a killed process still had its port

## What happened

One run of CI in several failed: a member of etcd had caught up, was killed, and was started again in its own right, and that start ended with
`address already in use`. Under systemd it would have been started once more. Under `upwell up` the command would have failed.

## The cause

`Daemon` took a process for ended once its record lock was gone. The kernel drops record locks as it walks the table of descriptors, but closes the files behind them,
sockets too, only afterwards, one by one. A file that is slow to close, or a busy processor, keeps the port for that long. With half a GiB of files in memory to free, the
test in `tests/unit/host/process_test.cpp` failed every time.

## The fix

| Option | Verdict |
| --- | --- |
| `waitpid` | Only for a child. `down` and `up` are different processes. |
| Poll a pidfd | Only for a process that we found alive, and the kernels of RHEL 8 may lack it. |
| Retry the start | Hides a port that is really taken. |
| Keep the last pid with the lock, and wait while `/proc` shows a thread of it ending | Built. It also covers a process that somebody else killed. A pid that was reused costs at most another process's exit. |
