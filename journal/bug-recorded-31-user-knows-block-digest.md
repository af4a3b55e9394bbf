# recorded-31: A user who knows a block's digest can read it without a grant

Status: open

Collected from the journal by a model: A known digest reads its block without a grant; guesses confirm overwritten bytes. A3, A6, E47; docs/access.md:53.

No fix was attempted: time ran out.
