# The first fixes after 0.8.0

What testers found, the checks, and what is open.
