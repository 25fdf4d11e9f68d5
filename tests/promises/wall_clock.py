"""Steps the wall clock of one process with libfaketime. Its monotonic clock is unchanged."""

from pathlib import Path


class WallClock:
    """A process reads its offset from `offset_file` once a second."""

    def __init__(self, offset_file: Path) -> None:
        self.offset_file = offset_file
        self.set_offset(0)

    def set_offset(self, offset_seconds: int) -> None:
        partial_file = self.offset_file.with_suffix(".partial")
        partial_file.write_text(f"{offset_seconds:+}")
        partial_file.replace(self.offset_file)

    def build_environment(self) -> dict[str, str]:
        """Returns the variables that give a process this clock."""
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
        if library is None:
            raise RuntimeError("libfaketimeMT.so.1 is not under /usr/lib: install the package faketime")
        settings = {
            "TIMESTAMP_FILE": self.offset_file,
            "CACHE_DURATION": 1,
            "DONT_FAKE_MONOTONIC": 1,
            "FORCE_MONOTONIC_FIX": 0,
            "DISABLE_SHM": 1,
        }
        return {"LD_PRELOAD": str(library), **{f"FAKETIME_{name}": str(value) for name, value in settings.items()}}
