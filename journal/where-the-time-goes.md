# Where the time goes

## The question for separate machines

One machine of 32 cores cannot hold 64 nodes, 3,000 ranks and 1,500 jobs as processes without becoming the limit itself, and it has no network.
So: at Brinewater's counts, where does a job's wait and a step's time go, how far is each from the hardware's limit, and what gives way first at four and eight times the pace?
