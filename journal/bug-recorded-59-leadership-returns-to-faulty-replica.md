# recorded-59: Leadership can return to a faulty replica, or move under load alone

Status: open

Collected from the journal by a model.
Recorded in the project's journal. health-4 removed one cause of needless transfers. The rest was not attempted.

`TestPermanentFault/follower_re` with `-first-seed 1 -seed-count 1060` fails 5 of 80 runs, both at fd9302c and with this round's
node checks. In the one that I traced, the slow follower had just passed a check, received the leadership, and kept it. A follower
counts as fit after one passed check, and a leader that fails only its own check does not resign.
