# purge-2: `purge` reports too few versions if a response is lost

Status: open

The leader and a proxy were killed during the purge of 6,800 versions. The command exited 0 and reported 4,752. `verify` then counted no version too many, so all were erased.

**Cause,** from the code. The client repeats a page whose response was lost, and the repetition counts nothing that the first attempt has retired.

**Not tried.** Storing each page's result under the request's ID, or reporting "at least" after a repetition.
