# Ordering replicated changes by timestamps

Commits 38af1b5, a9e83c6 and 9fa9044 made the remaining replication cases pass on real processes. They are reverted, because
seed 158 of the simulation then ended with a wrong replica of `versioned/5`. The cause is not known yet.
