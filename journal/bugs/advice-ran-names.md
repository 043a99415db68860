# A command that `status` advised ran an array's name in the operator's shell

**Found** on 0.3.0 by a tester, which was a model (`guards/advice_command_runs_array_name`).

**How it showed.** A limited user put `$(...)` in an array's name, or backquotes in a dimension's, and read one series. The advised
`upwell layout add`, pasted into a shell, ran that text.

**Cause.** The name stood in double quotes, and the dimensions in none.

**Fix.** Both stand in single quotes. A name with a control character, or that begins like an option, gets no command to paste.
No other message puts a user's name into a command.

**Test.** `test_a_shell_takes_the_names_in_an_advised_command_as_text`.
