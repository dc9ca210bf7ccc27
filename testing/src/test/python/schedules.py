"""The faults, and the schedules of the seeds 7301 and 9137 in journal/design/fault-testing.md."""
import os
import random
import signal
import time

import psycopg

from commands import wait_until
from isolated_cluster import cut_power


class FaultInjector:
    """Each fault has ended when its method returns."""

    def __init__(self, nodes, seed):
        self.nodes = nodes
        self.random = random.Random(seed)
        self.start_time = time.monotonic()

    def log_event(self, text):
        second = time.monotonic() - self.start_time
        print(f"{time.strftime('%T')} second {second:5.1f} load {os.getloadavg()[0]:4.1f} {text}")

    def run_schedule(self, steps):
        for second, method, *arguments in steps:
            time.sleep(max(0, self.start_time + second - time.monotonic()))
            self.require_running_nodes()
            self.log_event(f"{method.__name__} {arguments}")
            method(*arguments)
        self.log_event("all faults have ended")

    def require_running_nodes(self):
        for node in self.nodes:
            if node.process.poll() is not None:
                raise AssertionError(f"{node} exited by itself with code {node.process.returncode}")

    def choose_nodes(self, count=1):
        return self.random.sample(self.nodes, count)

    def list_other_nodes(self, nodes):
        return [node for node in self.nodes if node not in nodes]

    def heal_network_after(self, seconds):
        time.sleep(seconds)
        for node in self.nodes:
            node.apply_rules("flush ruleset\n")

    def isolate_group(self, nodes, seconds, percent=100):
        for other_node in self.list_other_nodes(nodes):
            other_node.drop_packets(nodes, percent)
        self.drop_inbound_packets(nodes, seconds, percent)

    def drop_inbound_packets(self, nodes, seconds, percent=100):
        for node in nodes:
            node.drop_packets(self.list_other_nodes(nodes), percent)
        self.heal_network_after(seconds)

    def drop_mutual_packets(self, nodes, seconds, percent=100):
        for node in nodes:
            node.drop_packets([source for source in nodes if source is not node], percent)
        self.heal_network_after(seconds)

    def pause_nodes(self, nodes, seconds):
        for node in nodes:
            node.process.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        for node in nodes:
            node.process.send_signal(signal.SIGCONT)

    def restart_nodes(self, nodes, signal_number):
        for node in nodes:
            node.process.send_signal(signal_number)
        for node in nodes:
            self.log_event(f"{node} exited with code {node.process.wait(60)}")
            node.start_process()

    def throttle_disk(self, node, seconds):
        normal_seconds = node.disk.measure_sync_seconds()
        node.disk.limit_operations(20)
        time.sleep(seconds / 2)
        slow_seconds = node.disk.measure_sync_seconds()
        time.sleep(max(0, seconds / 2 - slow_seconds))
        node.disk.limit_operations(0)
        self.log_event(
            f"an fsync took {normal_seconds * 1000:.0f} ms before and {slow_seconds * 1000:.0f} ms during it"
        )
        if slow_seconds < 1 / 20:
            raise AssertionError(f"the disk of {node} was not throttled")

    def cycle_power(self, nodes, seconds):
        for node in nodes:
            (node.disk.mount_path / "unsynced").write_text("unsynced")
        old_sizes = cut_power(nodes)
        time.sleep(seconds)
        for node in nodes:
            node.boot_machine()
            marker_path = node.disk.mount_path / "unsynced"
            if marker_path.exists() and marker_path.read_text() == "unsynced":
                raise AssertionError(f"the power loss kept the unsynced file {marker_path}")
            marker_path.unlink(missing_ok=True)
            new_sizes = node.disk.list_file_sizes()
            lost_bytes = sum(max(0, size - new_sizes.get(path, 0)) for path, size in old_sizes[node].items())
            self.log_event(f"the files of {node} are {lost_bytes} bytes shorter")
            node.start_process()

    def erase_disk(self, node):
        cut_power([node])
        node.disk.format_image()
        node.boot_machine()
        node.start_process()

    def set_projector_partitions(self, partition_count):
        def try_statement():
            try:
                with self.choose_nodes()[0].open_connection() as connection:
                    return connection.execute(f"ALTER SYSTEM SET projector_partitions = {partition_count}")
            except psycopg.OperationalError as error:
                self.log_event(f"repeating ALTER SYSTEM after: {error}")

        wait_until(try_statement, 60, "ALTER SYSTEM")

    def list_machine_faults(self):
        zone = [node for node in self.nodes if node.zone == self.nodes[0].zone]
        return [
            (30, self.cycle_power, self.choose_nodes(), 15),
            (85, self.pause_nodes, self.choose_nodes(), 15),
            (115, self.isolate_group, self.choose_nodes(), 20),
            (150, self.restart_nodes, self.choose_nodes(), signal.SIGTERM),
            (190, self.isolate_group, zone, 20),
            (225, self.drop_inbound_packets, self.choose_nodes(), 20),
            (260, self.drop_mutual_packets, self.choose_nodes(3), 20),
            (295, self.throttle_disk, *self.choose_nodes(), 30),
            (340, self.drop_mutual_packets, self.nodes, 20, 20),
            (375, self.erase_disk, *self.choose_nodes()),
            (450, self.restart_nodes, self.choose_nodes(), signal.SIGTERM),
            # The recorder sets at most 3 partitions, so this always rebuilds every view.
            (478, self.set_projector_partitions, 4),
            (500, self.cycle_power, self.nodes, 5),
        ]

    def list_signal_faults(self):
        steps = []
        for second in (15, 255):
            steps += [
                (second, self.pause_nodes, self.choose_nodes(), 36),
                (second + 48, self.restart_nodes, self.choose_nodes(), signal.SIGTERM),
                (second + 70, self.pause_nodes, self.choose_nodes(), 36),
                (second + 118, self.restart_nodes, self.choose_nodes(), signal.SIGKILL),
                (second + 140, self.pause_nodes, self.choose_nodes(), 36),
                (second + 188, self.restart_nodes, self.choose_nodes(), signal.SIGTERM),
                (second + 210, self.restart_nodes, self.nodes, signal.SIGKILL),
            ]
        return steps
