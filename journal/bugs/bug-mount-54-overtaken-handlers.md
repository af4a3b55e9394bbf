# mount-54: A lock, a write or a RELEASE overtakes the handler of an answered request

Status: fixed

Found by a fixer, a model, who read every handler for the mistake of holders-4. Unit tests show it; we did not try to show it on a
real mount.

A handler runs on after the watchdog has answered its request, and the kernel then sends the next ones. A late unlock released a
lock that had been granted after it. A late `fsync` published the writes that followed it. Any late handler could use a released
handle. By reading, a late `fsync` also consumed the error of a failed save, which is reported once.

RELEASE and requests for a lock now wait for the inode's answered handlers. Reads and writes cannot, because a handler may need
their pages. So an answered `fsync` starts no commit, and takes no error.

`TestNoRequestOvertakesATimedOutUnlock` and `TestAnsweredFsyncPublishesNoLaterWrite` failed without the fix, and pass with it.
Cost: after a call that timed out or was interrupted, a lock or a release of that file waits for its handler, plus up to 100 ms.

A new tester, a model, tried the fix. On two mounts, with SIGHUP every 10 ms, without an outage and with two catalog pauses beyond `--timeout`, none of 4,284 acknowledged records (appends at both levels, `flock` and `lockf` at level 2) was lost or duplicated, and no call hung.
