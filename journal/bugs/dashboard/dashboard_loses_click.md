# The dashboard lost a click while its card changed

**Fixed.** The browser test failed once on a busy machine: "Kill" had no effect. That run was not traced, so its cause is inferred.

**Cause.** A new round rebuilds the selected device's card. A button that is replaced between its press and its release gets no click.

**Fix.** An element is not rebuilt while one of its buttons is pressed.

**Test.** "completes a click on a button whose card changes while it is pressed" in `cluster.test.js`. It fails without the fix.

**Cost.** That element is out of date while the button is held.
