# A download met the same firewall on each replica

The fallback to data messages (595bde9a) and the repetition of forwarded downloads (7108d65e) had no independent fault test. These ran on three node processes,
once each, with records of 48 MiB. Each fault began after a payload connection had moved 1 MiB. No run doubled a record or returned a wrong byte.

| Fault | Upload and import | Download |
|---|---|---|
| Payload connections drop every packet | **30 s, so `sidelog append` always timed out first**; now 20 s, and then data messages | **121 s and 6 connections**; now 20 s and one |
| The node is paused; killed | 1.5 to 1.8 s; 0.5 s | 1.3 s; 0.6 s |
| Both followers are paused for 15 s | 15 to 16 s | |
| The leader's or both followers' disks fill | The upload gets `disk_full`, and the import waits or changes its leader. The next call uses a payload connection again. | |
| Nodes of release a8ff57eb, and a downgrade under idle connections | Data messages to those nodes | The same |

A failure suspends the pool of one node, for 30 s. A download resumes on the next replica, and three timeouts of 20 s outlast that suspension.
A resumed download now uses data messages. Suspending all pools was rejected, because one node with a hung disk would then cost a large cluster's clients their payload connections.

An upload waited for the idle timeout of its source, which equals the CLI's default timeout. The node now waits only 20 s for the first frame or within a frame, where the client
is known to have data. The client cannot set that timeout, because it cannot tell a stalled connection from a node that applies backpressure.

Forty forwarded downloads all completed, and left no memory charged, when their source stalled its reads for 4, 9 and 30 s, was paused for 3 and 9 s, or had a full disk.
The source was this release or a8ff57eb. The repetition's own test depends on an order of arrival, so a second one now checks its rule in virtual time.
