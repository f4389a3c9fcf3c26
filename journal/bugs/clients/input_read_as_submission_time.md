# A simulation read an input field as the submission time

A model tester suspected that Python's `simulate` overwrites input fields named `cycle` or `node_id`. Those are refused, with an error that names the column. But a field named `at_s` or `at` also set the time of its reading: the mean of 10, 20, 30 and 40 settled on 20.

**Cause.** One heading of readings.csv matched both the input field and the optional column `at_s`.

**Fix.** A heading that an input field reads is no submission time.

**Test.** `test_simulate_does_not_read_an_input_as_its_submission_time` failed without the fix.

**Cost.** A scenario with an input field `at_s` cannot state submission times.
