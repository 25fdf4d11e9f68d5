# A burst of new TLS connections failed most requests for 8 s

**Found by** the independent test on 96 machines, once. This bug is open.

**Symptom.** At half of the peak rate, the generators opened up to 2,048 TLS connections on each machine at once. In those 8 s, 66% of the requests failed or were dropped. The next 8 s served a third of the peak, and later steps all of it.

**The cause was not traced.** Each generator shared its core with a node, so the handshakes of either side can have taken it.

**No fix was tried, and there is no test.** The effect is one of CPU time, which a deterministic test does not have. The next step is to repeat the run with the generators on machines of their own.
