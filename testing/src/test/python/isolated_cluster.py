"""Five nodes in three zones, each with its own core, network namespace and block device."""
import os
import subprocess
import sys

import psycopg

from commands import run_command, wait_until
from virtual_disk import VirtualDisk

NODE_COUNT = 5
ZONE_COUNT = 3
SQL_PORT = 28000
PASSWORD = "fault-test-password"
NAMESPACE_MARKER = "FAULT_SCHEDULE_IS_ISOLATED"


def enter_private_namespaces():
    """Restarts this program in new network and mount namespaces, so that no rule or mount reaches the host."""
    if NAMESPACE_MARKER not in os.environ:
        command = ["unshare", "--net", "--mount", sys.executable, "-Bu", *sys.argv]
        os.execvpe(command[0], command, {**os.environ, NAMESPACE_MARKER: "1"})
    run_command("mount", "--mkdir", "-t", "tmpfs", "tmpfs", "/run/netns")
    commands = "link set lo up\nlink add name br0 up type bridge\naddress add 10.77.0.1/24 dev br0\n"
    run_command("ip", "-batch", "-", input=commands + "link set br0 address 02:00:00:00:01:00\n")


class Node:
    def __init__(self, node_id, cpu, launcher, output_directory):
        self.node_id = node_id
        self.name = f"node-{node_id}"
        self.host = f"10.77.0.{10 + node_id}"
        self.zone = f"zone-{node_id % ZONE_COUNT}"
        self.cpu = cpu
        self.launcher = launcher
        self.log_path = output_directory / f"{self.name}.log"
        self.disk = VirtualDisk(output_directory / self.name)
        self.process = None

    def __repr__(self):
        return self.name

    def boot_machine(self):
        self.disk.attach_device()
        peer = f"name eth0 address 02:00:00:00:00:1{self.node_id} netns {self.name}"
        commands = f"netns add {self.name}\nlink add name {self.name} up master br0 type veth peer {peer}\n"
        run_command("ip", "-batch", "-", input=commands)
        commands = f"address add {self.host}/24 dev eth0\nlink set eth0 up\nlink set lo up\n"
        run_command("ip", "-netns", self.name, "-batch", "-", input=commands)

    def start_process(self):
        command = f"nsenter --net=/run/netns/{self.name} taskset -c {self.cpu}".split() + [
            self.launcher,
            "node",
            f"--node-id={self.node_id}",
            f"--data-dir={self.disk.mount_path}/data",
            f"--zone={self.zone}",
            f"--listen={self.host}",
            f"--sql-port={SQL_PORT}",
            f"--peer-port={SQL_PORT + 1}",
            f"--http-port={SQL_PORT + 2}",
            f"--initial-nodes={NODE_COUNT}",
            "--memory=3g",
            "--allow-plaintext-clients",
        ]
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, cwd=self.log_path.parent)

    def drop_packets(self, sources, percent=100):
        """Drops that share of the packets that arrive from the source nodes."""
        hosts = ",".join(source.host for source in sources)
        rule = f"ip saddr {{ {hosts} }} numgen random mod 100 <= {percent - 1} drop"
        self.apply_rules(f"table inet faults {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n")

    def apply_rules(self, rules):
        run_command("nsenter", f"--net=/run/netns/{self.name}", "nft", "-f", "-", input=rules)

    def open_connection(self):
        return psycopg.connect(
            format_url([self]), autocommit=True, connect_timeout=3, tcp_user_timeout=60_000, keepalives_idle=10
        )

    def count_up_nodes(self):
        try:
            with self.open_connection() as connection:
                return connection.execute("SELECT count(*) FROM lockstep.nodes WHERE state = 'up'").fetchone()[0]
        except psycopg.OperationalError:
            return 0


def format_url(nodes):
    hosts = ",".join(f"{node.host}:{SQL_PORT}" for node in nodes)
    return f"postgresql://lockstep:{PASSWORD}@{hosts}/lockstep?sslmode=disable"


def start_cluster(nodes):
    os.environ.update(
        LOCKSTEP_PASSWORD=PASSWORD,
        LOCKSTEP_CLUSTER_SECRET=os.urandom(32).hex(),
        LOCKSTEP_SEEDS=",".join(f"{node.node_id}={node.host}:{SQL_PORT + 1}" for node in nodes[:ZONE_COUNT]),
        LOCKSTEP_URL=format_url(nodes),
    )
    for node in nodes:
        node.boot_machine()
        if node.node_id == 0:
            data_directory = node.disk.mount_path / "data"
            data_directory.mkdir()
            (data_directory / "create-cluster").touch()
        node.start_process()
    wait_until(lambda: all(node.count_up_nodes() == len(nodes) for node in nodes), 180, "all nodes to be up")


def cut_power(nodes):
    """Stops the nodes without a FIN or a writeback. Returns for each the sizes that its files had in the page cache."""
    run_command("ip", "-batch", "-", input="".join(f"link set {node.name} down\n" for node in nodes))
    for node in nodes:
        node.process.kill()
        node.disk.cut_power()
    file_sizes = {}
    for node in nodes:
        node.process.wait()
        file_sizes[node] = node.disk.list_file_sizes()
        node.disk.detach_device()
        run_command("ip", "-batch", "-", input=f"link delete {node.name}\nnetns delete {node.name}\n")
    return file_sizes


def remove_cluster(nodes):
    """The mounts and network namespaces disappear when this program exits."""
    for node in nodes:
        for process in filter(None, (node.process, node.disk.daemon)):
            process.kill()
            process.wait()
        node.disk.image_path.unlink()
