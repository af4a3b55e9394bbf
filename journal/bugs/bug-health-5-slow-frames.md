# health-5: Uploads over a slow link block other users' large uploads

Status: fixed

The health tester, a model, put 72 clients behind one link of 20 Mbit/s. Another user's upload was refused for 30 s.

**Cause.** A frame held its whole size of the server's memory for as long as its bytes took.

**Fix.** Incomplete frames may hold half of that memory for any time. Beyond it, a frame must arrive within 2 s, or is refused as
overloaded. A share for each user was rejected: it would not help a fast client of the same user, and two users could take all.

**Test.** `TestSlowFramesLeaveMemoryForFastOnes` failed without the fix. The script passes.

**Cost.** Half as many slow uploads at once on each server.
