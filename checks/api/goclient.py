"""Builds a program that uses the Go client, as its users would."""
from outside import *

HEAD = '''package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"

	"github.com/kestrel-mobile/perch/api"
)

var _ = fmt.Sprint

func say(v any) { json.NewEncoder(os.Stdout).Encode(v) }

func main() {
	ctx := context.Background()
	client, err := api.New(api.Config{Servers: strings.Split(os.Args[1], ","), CAFile: os.Args[2], Token: os.Args[3]})
	if err != nil {
		panic(err)
	}
'''


def program(lab, body):
    """Returns a function that starts the program. Its body has ctx, client and say."""
    pathlib.Path(lab.dir, "client.go").write_text(HEAD + body + "\n}\n")
    done = subprocess.run(["go", "build", "-o", f"{lab.dir}/client", f"{lab.dir}/client.go"], capture_output=True, text=True)
    need(done.returncode == 0, f"go build failed: {done.stderr[-300:]}")
    return lambda token=None, servers=None: subprocess.Popen(
        [f"{lab.dir}/client", ",".join(servers or lab.spec["api"]), lab.spec["ca"], token or lab.spec["token"]], stdout=subprocess.PIPE, text=True)
