package console

import (
	"io/fs"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"
)

func serve(file, etag string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
	r.SetPathValue("file", file)
	r.Header.Set("If-None-Match", etag)
	Serve(w, r)
	return w
}

func TestEveryFileHasATypeAndThePolicy(t *testing.T) {
	names, _ := fs.Glob(files, "web/*")
	for _, name := range append(names, "web/") {
		_, file := path.Split(name)
		w := serve(file, "")
		if w.Code != http.StatusOK || w.Header().Get("Content-Type") == "" || w.Header().Get("Content-Security-Policy") != policy {
			t.Errorf("%q: got %d and %v", file, w.Code, w.Header())
		}
		if again := serve(file, w.Header().Get("ETag")); again.Code != http.StatusNotModified {
			t.Errorf("%q: a browser that has it got %d", file, again.Code)
		}
	}
}

func TestThereAreNoOtherFiles(t *testing.T) {
	for _, file := range []string{"absent.js", ".", "../console.go"} {
		if w := serve(file, ""); w.Code != http.StatusNotFound {
			t.Errorf("%q: got %d", file, w.Code)
		}
	}
}
