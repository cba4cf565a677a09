# Exit codes that did not say what happened

Area: commands and monitoring. State: fixed.

| Seen | Cause | Fix |
|---|---|---|
| `put` wrote nothing and exited with 0 | The completion library takes over whenever `COMP_LINE` is set | It runs only with the arguments that a shell passes |
| An applied `add` exited with 1, or died of SIGPIPE | The error of printing was the command's | `Console.confirm` prints the result of a change, and cannot fail. No command dies of SIGPIPE |
| An `import` that had stored keys exited with 6, "nothing happened" | It passed on its last commit's outcome | It exits with 5 |
