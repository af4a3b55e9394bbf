# seeds-5: In one simulation seed, the status was healthy beside overdue garbage

Status: not a bug

Found by the lead developer, a model: seed 900819 on 762d099.

**Diagnosis**, by the block store's developer, a model, from a replay with each status logged. Nine `trust-disk` commands had kept `server-4` from sweeping. Every leader
that answered from 24:50 to 25:30 reported `gc_stalled`. A new leader took office at 25:57, and was healthy at 26:00, after one poll of that server. It reported `gc_stalled`
at the next sample. A leader needs two polls that are 20 s apart, as the guide to garbage collection says. In production that takes up to 30 s, which is the promised delay. In this
seed, polls are minutes apart. The oracle measured the delay from the start of the defect, although the status had not been healthy during it.

**Change to the oracle.** Overdue garbage does not fail a sample in the first two poll intervals and 20 s of a leader's term. Its age keeps counting. With that change alone, the seed passes on 762d099.

**Review**, by a second reader, a model. On 762d099, seed 900819 failed with the earlier check and passed with only this change. I did not log each status.

- The earlier check was wrong. D3 forbids a status that stays healthy for 30 s, and the check failed one healthy sample beside an old defect. `getUndatedGarbageAge`
  waits 20 s on purpose, and the guide says so.
- For one change of leader, the new check is as strict as D3: it excuses at most 500 s, and the scaled delay is at least 22 minutes. Missing copies and probes are unaffected.
- It is weaker in one case. Each election renews the excuse, so a status that is healthy at every sample passes if each sample follows an election. That would break D3.
  From reading, the product does that if the leader changes more often than every 20 s beside an undated backlog; I did not run it.
  Excusing no two consecutive samples would close the gap.

At the second reader's request, no two consecutive samples are excused.
