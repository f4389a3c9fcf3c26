# Open: a leader with slow links loses cycles

Found by a model tester on 24 running agents. Frames to and from the first proposer took 2.2 s longer, and three cycles of 60 s in a row had no binding answer.

Leadership and routes follow reachability alone, so every exchange of a round crosses those links. The tests are those of [its sibling](bug-restarting_leader_stops_rounds.md): a delay of 1 s loses a simulated cycle.
