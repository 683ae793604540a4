// Report turns the results that bench/run.sh left in a directory into a page
// of Markdown tables, README.md, and SVG plots beside it. It shows every run.
package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage: report DIR")
	}
	if err := report(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func report(dir string) error {
	r, err := read(dir)
	if err != nil {
		return err
	}
	var page strings.Builder
	page.WriteString("# Results\n\n`make bench` wrote this page from the files beside it. A cell has one figure for each run, in the order taken.\n")
	r.targets(&page)
	r.growth(&page)
	r.peerTable(&page)
	r.baseline(&page)
	r.checks(&page)
	for _, p := range r.plots() {
		fmt.Fprintf(&page, "\n![%s](%s)\n", p.title, p.file)
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, p.file), p.svg(), 0o644))
	}
	return errors.Join(err, os.WriteFile(filepath.Join(dir, "README.md"), []byte(page.String()), 0o644))
}
