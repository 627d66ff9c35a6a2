#!/usr/bin/env python3
"""`holdfast install` must install the version of Holdfast that the quickstart of 2a26d29 depends on.

It exits with 1 if not, and with 2 if the history lacks that commit. See journal/bugs/an-old-quickstart-names-a-snapshot.md.
"""
import subprocess
import sys
from xml.etree import ElementTree

old = subprocess.run(["git", "show", "2a26d29:examples/quickstart/pom.xml"], capture_output=True, text=True)
if old.returncode:
    print(old.stderr.strip())
    sys.exit(2)
wanted = ElementTree.fromstring(old.stdout).findtext(".//{*}dependency/{*}version")
installed = ElementTree.parse("pom.xml").findtext("{*}version")
print(f"that project needs {wanted}, and this checkout installs {installed}")
sys.exit(0 if wanted == installed else 1)
