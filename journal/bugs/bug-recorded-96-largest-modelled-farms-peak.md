# recorded-96: The largest modelled farms and the peak reclamation rate are unmeasured

Status: open

Collected from the journal by a model: Modelled farms of 10,000 clients with 1 GiB or 2,000 with 4 GiB (never finished), the peak reclamation rate, a rerun of the bounded models. B5; relays.md:57, roofline.md:63, rejected-rules.md:3.

The farms and the models are still not run. The highest reclamation rate seen is 10.7 GB/s of replicas, in one 10 s sample of a [full-size run](../purge-lag.md) on 120 hosts with blocks of 64 KiB.
That sweep had no more to free, so it is a lower bound.
