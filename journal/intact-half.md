# Recovery with half of the voters' disks

**Problem.** A recovery (R14) required intact disks on more than half of the voters. While a group has two or four voters for a moment, that stopped it for the loss
of a minority of its disks: [rejoin-1](bugs/bug-rejoin-1-two-damaged-disks-of-four-voters.md) and [rejoin-2](bugs/bug-rejoin-2-old-disk-during-promotion.md).

**Why more than half was required.** Half of an even number of voters already has a disk in every majority of *that* membership. But commits may have used two others:

| membership | when | example in which half loses a commit |
| --- | --- | --- |
| the next one | its entry is committed, and only lost disks knew that | a and b promote c. Then a and c commit, and both are lost |
| the previous one | the leader had not applied the change yet | a, b and c promote d. Meanwhile a and b commit, and both are lost |

More than half covers both without knowing them, because a change adds or removes one voter.

| option | verdict |
| --- | --- |
| Count a learner's disk as a voter's | Unsafe: it is in no majority of the second example |
| Half is always enough | Loses both examples |
| **Half, in this membership and in the last one of the highest log, once the previous one is ruled out** | Kept |

A poll reply now has the last membership of its log. The previous one is ruled out if a later change is pending, because a leader proposes one only after applying
the last, or if the change kept the majorities. The leader records that in the membership from feature level 3 on. A replaced Raft ID keeps them: it acknowledges nothing more.

An old disk can look intact, so the rule is not used where it is not needed: the intact members, learners included, must outnumber the damaged voters. A steady group of two or four behaves as before.
**Wrong guess:** that "most members are intact" would do. Seed 20142 has a second learner with an empty disk, and still failed.

**Checks.** Both seeds pass with the change on the code that showed them. Without the test of the previous membership, `TestHalfOfTheVotersDoNotSufficeAfterAPromotion` fails.
The random tests of consensus lost nothing on the seeds 1000 to 1999, with the first form of the last condition. Seed 1877 of the disasters fails for an alert: the only voter loses its disk while a learner is
empty, and that learner reports `catalog_not_member` where the test expects `catalog_disk_unverified`. The new rule does not apply there. It was [fixed later](bugs/bug-rejoin-3-empty-learner-names-wrong-alert.md).
