"""Runs the commands of a page under docs/ as they are written."""
import re

from machines import DESK, need

SETTINGS = ".config/perch/client.json"


class Guide:
    def __init__(self, site, text):
        self.site, self.blocks = site, {}
        for section in re.split(r"\n##+ ", text):
            self.blocks[section.partition("\n")[0]] = re.findall(r"```sh\n(.*?)\n```", section, re.S)

    def follow(self, title, on=None, directory="/root"):
        """Runs a section's blocks, each on the machines that its first line names, unless `on` names one."""
        need(self.blocks.get(title), f"the guide has no commands under '{title}'")
        for block in self.blocks[title]:
            lines = block.split("\n")
            for machine in [on] if on else self.machines_of(lines[0]):
                for line in lines:
                    self.run(self.site[DESK] if line.endswith("# anywhere") else machine, line, directory)

    def machines_of(self, line):
        if named := re.findall(r"\w+-\d+", line) if line.startswith("# on ") else []:
            return [self.site[name] for name in named]
        if each := re.match(r"# on each (control|reflector|edge|host)", line):
            return self.site.nodes(each[1])
        if line == "# on every machine":
            return [self.site[DESK], *self.site.nodes()]
        need(not line.startswith("# on "), f"cannot tell which machines are meant by '{line}'")
        return [self.site[DESK]]

    def run(self, machine, line, directory):
        if line.startswith("#"):
            return
        if assigned := re.match(r"([A-Z]+)=", line):  # which the operator carries from machine to machine
            self.site.variables[assigned[1]] = machine.run(f"{line}\necho ${assigned[1]}", directory).splitlines()[-1]
        else:
            machine.run(line, directory)
        if line.startswith(("perch init", "perch restore")) and machine.name != DESK:
            self.site.copy(machine.name, DESK, SETTINGS)
