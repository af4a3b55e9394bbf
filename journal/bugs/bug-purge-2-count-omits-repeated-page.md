# purge-2: `purge` reports too few versions if a response is lost

Status: fixed

The leader and a proxy were killed during the purge of 6,800 versions. The command exited 0 and reported 4,752. `verify` then counted no version too many, so all were erased.

**Cause,** from the code. The client repeats a page whose response was lost, and the repetition counts nothing that the first attempt has retired.

**Fix.** The pages of one run carry a random number, under which each logged batch adds to a row of totals, kept for a week. Every response has the totals so far.
A result for each page would not do: a page is several log entries, and a leader can fail between them. `TestPurgeSpansPagesAndResumesAfterAFailure` does that.
