# Steady downloads were reset after status 200

Of twenty downloads of 4 MiB at 128 KiB/s, eight were cut. When memory was short, a connection that had not transferred
256 KiB in 1 s counted as stalled, and a new request evicted it.

A node sees progress only when the socket accepts more, so a steady reader appears as bursts. One long timeout would let
connections that never read outlast the 3 s for which a request waits for memory. Time in proportion to the bytes sent has the
same fault, since such connections fill their socket buffers too. The timeout is therefore 2.5 s plus four times the duration of
the progress so far, at most 10 s, and 64 KiB count as progress. Uploads and the Java client's port share the rule.

None of the twenty downloads is cut now, on loopback on a shared machine. A reader whose socket accepts nothing in its first
2.5 s cannot be told from one that never reads, and is still evicted when memory is short.
