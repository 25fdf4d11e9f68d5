# Three terabytes after the speed changes

## The question

Where does the time of the main job go at the largest size, now that links have their own write intervals and saturated machines hand off their groups? Does format 10 hold at that size, also when machines are destroyed?

[Entry 1002](1002-terabytes-on-a-thousand-machines.md) is the run before those changes, so this one has the same machines, data and rate. It adds the loss of 1% of the machines.
Six terabytes on 1,000 machines would take about 920 core-hours, and 550 were available.
