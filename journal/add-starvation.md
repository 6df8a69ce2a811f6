# An add starved behind bounded adds

## How it showed

An independent test of the commit path ran 48 clients that added -1 and 1 with a minimum of 0. One add of -200,000 without a bound did not commit in 20 s, while 43,389 later adds did.

## Cause

The large add could violate the bounds of the undecided adds, so it waited for them (S10). Later adds were checked only against votes, so they passed it, and some were always undecided.

## Fix

Once an add has waited for a bound, later adds to its counter queue behind it, under wait-die. Far from every bound nothing changes. Near one,
a later add of several shards may be refused and rerun, where it used to pass.

## Test

The simulator's `TestAddIsNotStarvedByLaterBoundedAdds`, for an attempt on one shard and on two.
