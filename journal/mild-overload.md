# A mild overload

**Problem.** At 1.3 times the peak, [goodput on one machine](block-path-overload.md#on-one-machine) was 42%, and at full size only 23,000 and 10,000 reads were timely in the first two seconds of four times the load. The guess was that the window starts wide.

The simulation shows it, and not only at the start: with proxies that are offered 1.3 times what their links carry, over two thirds of the *served* reads were late for as long as the overload lasted. The links' queues were a few milliseconds.
Samples of each queue, ten times a second, showed three causes.

1. **Fairness undid "newest first".** That order applied within a user. Soon each of the 100 users had an old request, and so a turn in the round. A new request waited for its user's turn, which is 100 admissions or 70 ms.
   Now a user whose requests are all late leaves the round until its next arrives, and such users share every tenth admission.
2. **An operation queued twice.** The window of block reads holds the round trip within 4 ms of its base, and lookups were limited only from 10 ms on. So lookups passed, and their walks waited or were shed. The queue of block reads now counts
   as a delay for the limit on lookups. That limit also learns every replica's base at its first sample, which it had otherwise measured during the overload.
3. **Hedges added a quarter to two thirds to the lookups,** at a standby that was equally loaded. They are now late requests, which use only spare capacity.

| timely reads a second | one proxy, whose peak is 970, offered 1,270: three runs | three proxies, offered 4,600: the seconds of one run |
| --- | --- | --- |
| before | 236 to 293 | 280 to 1,160 |
| 2 alone | 327 to 375 | 1,570 to 1,800 |
| 1 alone | 593 to 706 | |
| 1 and 2 | | 2,730 to 3,140 |
| all three | 697 to 786, in 12 runs | 2,750 to 3,350 |

One proxy has no hedges. The columns omit the overload's first two seconds and its first second, in which the limit needs about 0.5 s to take hold. `TestMildOverloadOfAProxyKeepsMostOfItsGoodput` is the first column.

| rejected by reasoning | why |
| --- | --- |
| The newest request of all users goes first | A user's share would follow its rate of arrivals |
| That, while its user is at most a few requests ahead of the others | Users without a backlog join at the front, so the bound soon favours those with only old requests |
| Late requests go to a lower class | It loses the order within a user, for the same effect |

**The cost:** where one admission takes longer than the target delay, a user with one request gets a tenth beside a flood, and no longer half.

## The end of an overload

In the next full-size run the proxies held 77,000 lookups that were up to 3 s old. Their refusals went on for 3 s after the load had fallen, and each held its client back for another second. Lookups now use the rule that block reads had:
once shedding has begun, they are refused after 200 ms. That rule now ends when a queue has admitted nothing for half of its longest delay, so that an outage is still only a delay.

| three simulated proxies, 12 s of overload, one run each | timely reads in its last 4 s, at 2.6 times the load; at 4 times | p99 of reads in the second second after it, at 4 times |
| --- | --- | --- |
| before | 3,080; 2,860 | 4.8 s |
| refusals after 200 ms (kept) | 3,660; 2,920. A second run had 3,020; 3,140 | 15 ms |
| the delay of a refusal follows the share of requests that are shed | 2,710; 3,060 | 3 s |
| both | 3,640; 3,030 | 16 ms |

So the goodput's difference is within the noise. The third row was meant for the last refusals at full size, 50 a second, which made 1% to 3% of the reads late for three more seconds. But they came from five proxies that each still shed 2% to 10%.

## What stands in the way

- In the first 6 s at four times the load, those three proxies serve 500 to 2,600 timely reads a second.
- **The case on one machine was not measured again,** because the machine was too busy. In one attempt, at a load average of 60 to 90, the proxies shed almost nothing: the *clients'* processes lacked CPU time. Those shed only from 320 operations in progress on,
  which spares closed loops, and is 280 ms at that rate. None of this changes that.
