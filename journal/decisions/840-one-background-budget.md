# One budget for the background work of a process
