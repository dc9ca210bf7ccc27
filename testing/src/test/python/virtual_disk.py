"""An ext4 file system on a block device that can be throttled and can lose power."""
import json
import os
import socket
import subprocess
import time

from commands import run_command, wait_until

IMAGE_BYTES = 12 << 30


class VirtualDisk:
    """qemu-storage-daemon exports an image file through FUSE, and a loop device is mounted on the export.

    Killing the daemon therefore discards everything that is only in the file system's page cache.
    """

    def __init__(self, mount_path):
        self.mount_path = mount_path
        self.image_path = mount_path.with_suffix(".img")
        self.export_path = mount_path.with_suffix(".export")
        self.monitor_path = mount_path.with_suffix(".qmp")
        self.daemon = None
        mount_path.mkdir()
        self.export_path.touch()
        self.format_image()

    def format_image(self):
        with self.image_path.open("wb") as image:
            image.truncate(IMAGE_BYTES)
        run_command("mkfs.ext4", "-q", "-E", "assume_storage_prezeroed=1", self.image_path)

    def attach_device(self):
        self.daemon = subprocess.Popen(
            [
                "qemu-storage-daemon",
                "--object=throttle-group,id=limits",
                f"--blockdev=driver=file,node-name=image,filename={self.image_path},cache.no-flush=on",
                "--blockdev=driver=throttle,node-name=disk,throttle-group=limits,file=image",
                f"--chardev=socket,id=monitor,path={self.monitor_path},server=on,wait=off",
                "--monitor=chardev=monitor",
                f"--export=type=fuse,id=export,node-name=disk,mountpoint={self.export_path},writable=on",
            ]
        )
        wait_until(lambda: self.export_path.stat().st_size == IMAGE_BYTES, 30, f"the export of {self.image_path}")
        # With --direct-io the device issues concurrent writes, which the export of QEMU 7.2 corrupts.
        device = run_command("losetup", "--find", "--show", self.export_path).strip()
        try:
            run_command("mount", "-o", "errors=remount-ro", device, self.mount_path)
        finally:
            run_command("losetup", "--detach", device)  # Takes effect when the file system is unmounted.

    def cut_power(self):
        self.daemon.kill()

    def detach_device(self):
        self.daemon.wait()
        run_command("umount", self.mount_path)
        run_command("umount", "--lazy", "--no-canonicalize", self.export_path)

    def limit_operations(self, operations_per_second):
        """A limit of 0 removes the limit."""
        limits = {"path": "limits", "property": "limits", "value": {"iops-total": operations_per_second}}
        with socket.socket(socket.AF_UNIX) as monitor:
            monitor.connect(str(self.monitor_path))
            responses = monitor.makefile()
            responses.readline()
            for request in ({"execute": "qmp_capabilities"}, {"execute": "qom-set", "arguments": limits}):
                monitor.sendall(json.dumps(request).encode())
                response = json.loads(responses.readline())
                if "return" not in response:
                    raise RuntimeError(f"{request} failed: {response}")

    def measure_sync_seconds(self):
        """Writes the file `synced`, and returns the duration of its fsync."""
        with (self.mount_path / "synced").open("wb", buffering=0) as file:
            file.write(b"x" * 4096)
            start_time = time.monotonic()
            os.fsync(file.fileno())
            return time.monotonic() - start_time

    def list_file_sizes(self):
        return {path: path.stat().st_size for path in self.mount_path.glob("data/**/*") if path.is_file()}
