"""An ext4 file system on a loop image, which can lose power or become full."""

import fcntl
import os
import shutil
import struct
import subprocess
import time
from contextlib import suppress
from pathlib import Path

DISK_SIZE = 1500 << 20
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
UNMOUNT_TIMEOUT_S = 120


class Disk:
    def __init__(self, image_path: Path, mount_point: Path, size: int = DISK_SIZE) -> None:
        self.image_path, self.mount_point, self.size = image_path, mount_point, size
        self.filler_path = mount_point / "filler"
        mount_point.mkdir(exist_ok=True)
        self.format_image()

    def format_image(self) -> None:
        """Creates and mounts an empty file system."""
        self.image_path.unlink(missing_ok=True)
        self.image_path.touch()
        os.truncate(self.image_path, self.size)
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", self.image_path], check=True)
        self.mount_image()
        (self.mount_point / "lost+found").rmdir()

    def mount_image(self) -> None:
        # Without auto_da_alloc, a rename does not write the data of an unsynced file.
        options = "loop,discard,noauto_da_alloc,commit=60"
        subprocess.run(["mount", "-o", options, self.image_path, self.mount_point], check=True)

    def unmount_image(self) -> None:
        """Waits for commands that still have an open file."""
        deadline = time.time() + UNMOUNT_TIMEOUT_S
        while subprocess.run(["umount", self.mount_point], capture_output=True).returncode:
            if time.time() > deadline:
                raise TimeoutError(f"{self.mount_point} is busy after {UNMOUNT_TIMEOUT_S} s")
            time.sleep(0.1)

    def sync_writes(self) -> None:
        subprocess.run(["sync", "-f", self.mount_point], check=True)

    def drop_unsynced_writes(self) -> None:
        """Shuts the file system down. All access fails until remount_image."""
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)

    def remount_image(self) -> None:
        self.unmount_image()
        self.mount_image()

    def allocate_free_space(self, remaining_size: int) -> None:
        with self.filler_path.open("wb") as file, suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(self.mount_point).free - remaining_size)

    def release_free_space(self) -> None:
        self.filler_path.unlink()
        self.sync_writes()
