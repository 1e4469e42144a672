# Where the time goes

## The question for a borrowed machine

Which phase holds the median and the slowest 1% of commit to alert on three 8-core nodes, and are the nodes computing or waiting then?
The development machine cannot say: other work keeps most of its cores busy, and a node's threads waited there for a core longer than they ran.
The smallest setup that answers it is one quiet machine of 32 cores, which also gives all stamps one clock.
