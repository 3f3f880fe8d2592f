# Where the time goes, on 27 machines

## The questions for separate machines

The admission, the owner of leads, HTTP/2, cold files and the catch-up budget have run only on three to nine nodes of one machine. The brief's peak needs about 370 cores with its generators, so one machine cannot say:

1. What is the ceiling of 27 nodes, beside the bare network's and the last release's on the same machines? What is full there?
2. At 150,000 a second, where does a send's time go, and how much of it is the machines' own floor? Which machines are last, and why?
3. Does that rate hold through a power cut, a starved machine, a zone's loss and return, and a rolling restart?
4. Does it hold through the shipped balancer, with all of the load?

The smallest cluster that answers them is that of [the last run](where-the-other-half-goes.md): 27 nodes of eight cores, and 39 generators of four. One more machine records a history for the checker.
