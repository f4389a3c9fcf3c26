# Without replicas, a lost disk just after a blackout stops the rounds

Found by a model tester, on real agents. **Open, and not traced.** With `input_replicas = 0`, all devices restart, and one restarts again within 5 s on an empty or an old disk. No round settled for 38 to 54 s, in 6 of 6 runs. The controls recovered in time, and no answer was wrong.
