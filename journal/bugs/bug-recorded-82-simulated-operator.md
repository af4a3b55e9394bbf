# recorded-82: The simulated operator runs trust-disk, and injected refusals end

Status: fixed

A model that read the project's history listed three changes that followed failed seeds. Another, which wrote none of them, judged them.

| commit | change | verdict |
| --- | --- | --- |
| e5be194 | The leader stops refusing a fifth of the reads after the last fault | **Weaker, and restored.** Clients must finish beside a leader that stays overloaded. They now retry until their timeout, so the system needed no change |
| 02c7255 | `trust-disk` may follow the return of a replaced machine | Right. It applies only if that old disk is half or more of the voters. The catalog must then wait (failures.md), so the earlier check demanded a broken promise |
| bb7d381 | The operator adds `--force` | Right. It does not widen when `trust-disk` may run. The flag's help names this case, and it is passed only if every server that still exists runs, without a network fault |

Seed 5 then failed for another reason: `trust-disk` timed out eight times. It had just begun to wait 5 s for silent replicas, and the operator's 10 minutes were only
3 s on the consensus clock, whose ticks grow. The ticks now stay short while the command runs. The timeout and the checks are unchanged.
