#!/usr/bin/env python3
"""Writes journal/bugs/README.md from the title, the area and the state of each file in that folder."""

import re
import sys
from collections import defaultdict
from pathlib import Path

FOLDER = Path(__file__).resolve().parent.parent / "journal/bugs"
STATES = {
    "open": "All or a part of it is among [the known issues](../../docs/decide/known-issues.md).",
    "fixed with a limit": "The entry says what the fix left, which a later entry may have mended.",
    "not changed": "It was no bug, or its cure was judged worse.",
    "fixed": "",
}
OPENING = re.compile(r"# (.+)\n\nArea: (.+)\. State: (.+)\.\n")

areas: dict[str, dict[str, list[str]]] = defaultdict(lambda: defaultdict(list))
for path in sorted(FOLDER.glob("*.md")):
    if path.name == "README.md":
        continue
    found = OPENING.match(path.read_text())
    if not found or found[3] not in STATES:
        sys.exit(f"{path}: the title needs a line such as 'Area: memory. State: fixed.' below it; the states are {list(STATES)}")
    title, area, state = found.groups()
    areas[area[0].upper() + area[1:]][state].append(f"- [{title}]({path.name})")

lines = [
    "# Bugs",
    "",
    "Each bug has a file, with its area and its state below the title. `scripts/index-bugs.py` writes this page from those.",
    "",
    *(f"- **{state.capitalize()}.** {meaning}" for state, meaning in STATES.items() if meaning),
    "",
    "| Area | " + " | ".join(state.capitalize() for state in STATES) + " |",
    "|---" * (1 + len(STATES)) + "|",
]
for area, bugs in sorted(areas.items()):
    lines.append(f"| [{area}](#{area.lower().replace(' ', '-')}) | " + " | ".join(str(len(bugs[state])) for state in STATES) + " |")
for area, bugs in sorted(areas.items()):
    lines += ["", f"## {area}"]
    for state in STATES:
        if bugs[state]:
            lines += ["", f"**{state.capitalize()}**", "", *bugs[state]]
(FOLDER / "README.md").write_text("\n".join(lines) + "\n")
