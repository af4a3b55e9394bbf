# applications-6: A reader that follows a growing file on the writer's mount gets NUL bytes

Status: fixed

The applications tester, a model, followed a log on one mount. The kernel learned the new size before its cached last
page was dropped, and served that page's zeros.

Reporting the old size until the invalidation was not enough: the script still failed, after 66,771 lines. Our
explanation is a read that holds the page, and takes the size after the invalidation. A reader that shares uncommitted
writes therefore uses direct I/O too.

`testFollowerOfLocalWrites` failed on the code without the fix, and passes with it. Its script passes. Cost: each read
of such a descriptor is a request to the mount.
