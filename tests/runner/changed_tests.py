"""Which tests on real nodes differ from those of an earlier commit.

A test counts if its own text has changed, or that of a function or constant that it uses. The rig is left out, since
every test uses it. Items are told apart by their layout, which rustfmt guarantees.
"""

import re
import subprocess
from dataclasses import dataclass
from pathlib import Path

SUITES = ["crates/cli/tests/cluster", "chaos/tests/cluster.rs"]
RIG = "crates/cli/tests/cluster/rig"
ITEM_START = re.compile(
    r"^(?P<public>pub\S* )?(?:async )?(?:(?:const )?fn|const|static|struct|enum|type|use|mod|macro_rules!"
    r"|impl(?:<.*?>)?(?: .* for)?) (?P<name>\w+)",
    re.MULTILINE,
)
IMPORT = re.compile(r"(pub\S* )?(use|mod) ")


@dataclass(frozen=True)
class Item:
    path: Path
    name: str
    is_public: bool
    text: str

    def uses(self, other: "Item") -> bool:
        is_near = self.path.parent == other.path.parent and other.path.stem == "mod"
        is_visible = self.path == other.path or (
            other.is_public and (is_near or mentions(self.path.read_text(), module_of(other.path)[-1] + "(?=::)"))
        )
        return is_visible and mentions(self.text, other.name)


def mentions(text: str, word: str) -> bool:
    return re.search(rf"\b{word}\b", text) is not None


def module_of(path: Path) -> list[str]:
    parts = path.with_suffix("").parts
    return [part for part in parts[parts.index("cluster") + 1 :] if part != "mod"] or [""]


def items_of(path: Path, source: str) -> list[Item]:
    """The file's outermost items, without their comments and attributes, and without its imports."""
    code = re.sub(r"^\s*(//|#\[).*\n", "", source, flags=re.MULTILINE)
    starts = list(ITEM_START.finditer(code))
    ends = [it.start() for it in starts[1:]] + [len(code)]
    texts = ((it, code[it.start() : end].strip()) for it, end in zip(starts, ends))
    return [Item(path, it["name"], bool(it["public"]), text) for it, text in texts if not IMPORT.match(text)]


def git(*words: str) -> str:
    return subprocess.run(["git", *words], capture_output=True, text=True, check=True).stdout


def changed_items(base: str, items: list[Item]) -> set[Item]:
    fork = git("merge-base", base, "HEAD").strip()
    old_paths = git("diff", "--name-only", "--no-renames", "--diff-filter=MD", fork, "--", *SUITES).split()
    new_paths = git("diff", "--name-only", "--no-renames", fork, "--", *SUITES).split()
    new_paths += git("ls-files", "--others", "--exclude-standard", "--", *SUITES).split()
    old = {item.text for path in old_paths for item in items_of(Path(path), git("show", f"{fork}:{path}"))}
    return {item for item in items if str(item.path) in new_paths and item.text not in old}


def changed_tests(base: str) -> list[str]:
    """Patterns for the names of the tests that are new or changed since this branch left `base`."""
    paths = git("ls-files", "--cached", "--others", "--exclude-standard", "--", *SUITES, f":!{RIG}").split()
    sources = [path for path in map(Path, paths) if path.suffix == ".rs" and path.exists()]
    items = [item for path in sources for item in items_of(path, path.read_text())]

    changed = changed_items(base, items)
    unvisited = list(changed)
    while unvisited:
        used = unvisited.pop()
        users = [item for item in items if item not in changed and item.uses(used)]
        changed.update(users)
        unvisited.extend(users)

    # A macro may have made a function into a module of tests. A name that is no test's matches nothing.
    names = ("::".join(filter(None, [*module_of(item.path), item.name])) for item in changed)
    return sorted(f"^{name}(::|$)" for name in names)
