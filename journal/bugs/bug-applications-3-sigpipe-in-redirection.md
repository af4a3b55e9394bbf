# applications-3: `producer | head` inside a redirection leaves the file's old content

Status: fixed

The applications tester, a model, ran `for ...; do tool | head -1; done > report 2>&1`. The script exited 0, and the
report had a recovery name. SIGPIPE is a kill, and a shell that ended a redirection never finished a save. Under [the
rule for kills](bug-mount-2-killed-script.md) the shell is no wrapper here, because `head` started after the killed
process. SIGPIPE needed no exception.

`testSurvivingJobs` failed on the code without the fix, and passes with it. Its script passes. Cost: none.
