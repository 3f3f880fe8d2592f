"""Nodes that can be killed, wiped and joined one by one, and what they report. Linux only."""

import json
import os
import re
import shutil
import subprocess
import time
import urllib.request
from collections import Counter
from pathlib import Path

OWN_BUILD = Path(__file__).resolve().parents[2] / "bin/tideq"
TIDEQ = os.environ.get("TIDEQ", OWN_BUILD)
SERVER = os.environ.get("TIDEQ_SERVER", TIDEQ)
FIRST_PORT = int(os.environ.get("TIDEQ_PORT", "19324"))
GENERATOR_CORES = os.environ.get("GENERATOR_CORES")


class Nodes:
    """Founds three nodes in that directory, or starts those that it finds there."""

    def __init__(self, directory, memory_mb):
        self.dir = Path(directory)
        self.settings = f"\nmemoryMb: {memory_mb}\nwarmUpSeconds: 0\n"
        self.processes = {}
        self.generators = []

    def __enter__(self):
        if not (self.dir / "cluster.json").exists():
            init = [SERVER, "init", "--dir", self.dir, "--port", str(FIRST_PORT)]
            subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
            for node in (1, 2, 3):
                self.configure(node)
        for found in sorted(self.dir.glob("node?")):
            self.start(int(found.name[-1]))
        return self

    def __exit__(self, *_):
        for process in [*self.generators, *self.processes.values()]:
            process.kill()
            process.wait()

    def path(self, node):
        return self.dir / f"node{node}"

    def configure(self, node):
        with open(self.path(node) / "node.yaml", "a") as settings:
            settings.write(self.settings)

    def start(self, node):
        with open(self.dir / f"node{node}.log", "a") as log:
            command = [SERVER, "node", "--dir", self.path(node)]
            self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill(self, node):
        process = self.processes.pop(node)
        process.kill()
        process.wait()

    def wipe(self, node):
        self.kill(node)
        shutil.rmtree(self.path(node) / "data")
        (self.path(node) / "data").mkdir()

    def join(self, node):
        port = FIRST_PORT + node - 1
        self.tideq("join", "127.0.0.1", "--port", port, "--dir", self.path(node), "--yes", build=SERVER)
        self.configure(node)
        self.start(node)

    def tideq(self, *arguments, build=TIDEQ):
        command = [build, "--cluster", self.dir, *map(str, arguments)]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout

    def begin_bench(self, *options):
        command = [TIDEQ, "--cluster", self.dir, "bench", "--keys-dir", self.dir / "keys", "--json"]
        if GENERATOR_CORES:
            command = ["taskset", "-c", GENERATOR_CORES, *command]
        with open(self.dir / "bench.log", "a") as log:
            run = subprocess.Popen([*command, *map(str, options)], stdout=subprocess.PIPE, stderr=log)
        self.generators.append(run)
        return run

    def end_bench(self, run):
        """Gives its report, unless a message was lost, doubled or changed."""
        output = run.communicate()[0]
        if run.returncode:
            progress = (self.dir / "bench.log").read_text()[-600:]
            raise SystemExit(f"the generator failed: {progress}{output[-400:]}")
        return json.loads(output)

    def get(self, node, path):
        try:
            url = f"http://127.0.0.1:{FIRST_PORT + node - 1}{path}"
            with urllib.request.urlopen(url, timeout=10) as answer:
                return answer.read().decode()
        except OSError:
            return None

    def metrics(self, *nodes):
        """Each metric's sum over its labels, and over these nodes or all."""
        sums = Counter()
        for node in nodes or self.processes:
            text = self.get(node, "/metrics") or ""
            for name, value in re.findall(r"^tideq_(\w+?)(?:_total)?(?:\{.*\})? (\S+)$", text, re.M):
                sums[name] += float(value)
        return sums

    def is_ready(self, node):
        return self.get(node, "/health/ready") is not None

    def check_running(self):
        for node, process in self.processes.items():
            if process.poll() is not None:
                log = (self.dir / f"node{node}.log").read_text()
                raise SystemExit(f"node {node} stopped with {process.returncode}: {log[-1500:]}")

    def until(self, condition, pause=0.2, seconds=3600):
        end = time.monotonic() + seconds
        while not condition():
            self.check_running()
            if time.monotonic() > end:
                raise SystemExit(f"gave up after {seconds} s: {self.tideq('status')}")
            time.sleep(pause)

    def cpu_seconds(self, node):
        fields = Path(f"/proc/{self.processes[node].pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def device_read_bytes(self):
        files = [Path(f"/proc/{process.pid}/io").read_text() for process in self.processes.values()]
        return sum(int(re.search(r"^read_bytes: (\d+)", text, re.M)[1]) for text in files)

    def live_heap_mb(self, node):
        pid = self.processes[node].pid
        jcmd = Path(f"/proc/{pid}/exe").resolve().with_name("jcmd")
        return int(subprocess.check_output([jcmd, str(pid), "GC.class_histogram"]).split()[-1]) >> 20

    def evict(self, pattern):
        """Drops those files of every node from the page cache."""
        for path in list(self.dir.glob(f"node?/data/{pattern}")):
            try:
                with open(path) as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            except FileNotFoundError:
                pass
