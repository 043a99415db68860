"""Checks that the documents' links, and the pages that the code names, lead somewhere."""

import re
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
DOCUMENTS = [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("journal/**/*.md")]
CODE = ["benchmarks", "deploy", "examples", "fortran", "include", "python/upwell", "src", "tests"]
SUFFIXES = {".cpp", ".h", ".proto", ".py", ".f90", ".pml", ".yml", ".service", ".sbatch"}


def prose(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.M | re.S)


def anchor(heading):
    return re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")


@cache
def anchors(page):
    return {anchor(heading) for heading in re.findall(r"^#+ (.*)", prose(page), re.M)}


def leads_somewhere(page, section):
    return page.exists() and (not section or section in anchors(page))


def test_links_lead_to_files_and_headings():
    links = [
        (page, path, section)
        for page in DOCUMENTS
        for path, section in re.findall(r"\]\(([^)#:\s]*)#?([^):\s]*)\)", prose(page))
    ]
    assert len(links) > 500
    assert [
        f"{page.relative_to(ROOT)}: {path}#{section}"
        for page, path, section in links
        if not leads_somewhere(page.parent / path if path else page, section)
    ] == []


def test_comments_and_messages_name_pages_and_headings_that_exist():
    named = []
    for folder in CODE:
        for file in (ROOT / folder).rglob("*"):
            if file.suffix in SUFFIXES:
                text = re.sub(r'"\s*\n\s*"', "", file.read_text())  # Joins a message's lines.
                pages = re.findall(r"\b(?:docs|journal)/[\w./-]+\.md", text)
                named += [(file, page, "") for page in pages]
                sections = re.findall(r'\\"([^"\n]+)\\" in (?:docs/)?([a-z-]+\.md)', text)
                named += [(file, f"docs/{page}", anchor(title)) for title, page in sections]
    assert sum(bool(section) for _, _, section in named) > 5
    assert [
        f"{file.relative_to(ROOT)}: {page}#{section}"
        for file, page, section in named
        if not leads_somewhere(ROOT / page, section)
    ] == []
