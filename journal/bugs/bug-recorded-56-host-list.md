# recorded-56: The guide's loops drop the first replica or skip the last machine

Status: fixed

Recorded by the developers, which are models, and listed by a model that read the journal. A byte order mark hid the first line from `awk` and `grep`, and `read` skips a last line
without a newline. Every loop now reads the list through one function, which also drops carriage returns and blank lines. `init --inventory` would be a
new feature, and is not built.

`TestDeploymentGuide` runs the guide on a list with a byte order mark, CRLF and no final newline. It was seen to fail with the former guide.
