"""Installs the programs that Debian lacks from conda-forge, into the virtual environment."""

import asyncio
import sys
from pathlib import Path

import rattler


async def install_package(package: str, prefix: Path) -> None:
    records = await rattler.solve(["conda-forge"], [package], virtual_packages=rattler.VirtualPackage.detect())
    await rattler.install(records, prefix, show_progress=False)


def find_program(package_name: str, version: str, program_name: str) -> Path:
    """Returns the path of the program, after installing its package unless it exists."""
    prefix = Path(sys.prefix) / package_name
    program = prefix / "bin" / program_name
    if not program.exists():
        asyncio.run(install_package(f"{package_name}={version}", prefix))
    return program
