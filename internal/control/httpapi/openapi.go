package httpapi

import (
	"net/http"
	"reflect"
	"slices"
	"sync"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kestrel-mobile/perch/api"
)

const openAPIPath = "/openapi.json"

// openAPIRoutes are those at which huma serves the OpenAPI document.
var openAPIRoutes = []string{"GET /openapi.json", "GET /openapi.yaml", "GET /openapi-3.0.json", "GET /openapi-3.0.yaml"}

func humaConfig() huma.Config {
	config := huma.DefaultConfig("Perch", "1")
	config.Info.Description = "Start, move and stop VMs. 2xx means saved; 4xx and 503, never saved; 504, unknown."
	config.DocsPath, config.SchemasPath, config.CreateHooks = "", "", nil
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}}
	config.Security = []map[string][]string{{"token": {}}}
	config.OnAddOperation = append(config.OnAddOperation, describeAccepted)
	config.Components.Schemas.RegisterTypeAlias(reflect.TypeFor[api.List](), reflect.TypeFor[[]string]())
	config.Components.Schemas.RegisterTypeAlias(reflect.TypeFor[api.Rules](), reflect.TypeFor[[]GivenRule]())
	describeGiven[string, string](config.Components.Schemas)
	describeGiven[uint32, uint32](config.Components.Schemas)
	describeGiven[bool, bool](config.Components.Schemas)
	describeGiven[api.List, []string](config.Components.Schemas)
	describeGiven[api.Rules, []GivenRule](config.Components.Schemas)
	json := huma.Format{Marshal: huma.DefaultJSONFormat.Marshal, Unmarshal: decodeBody}
	config.Formats = map[string]huma.Format{"application/json": json, "json": json}
	return config
}

// describeAccepted adds the answer 202 to an operation that takes ?wait=converged.
func describeAccepted(_ *huma.OpenAPI, op *huma.Operation) {
	if !slices.ContainsFunc(op.Parameters, func(p *huma.Param) bool { return p.Name == "wait" }) {
		return
	}
	accepted := *op.Responses["200"]
	accepted.Description = "The write is saved, but wait=converged ran out. Repeat it with the same Idempotency-Key to wait again."
	op.Responses["202"] = &accepted
}

// oneAtATime is for huma's handlers of the OpenAPI document, which fill a cache with
// no lock. Their answers are buffered, so a slow reader holds nobody up.
func oneAtATime(handler http.HandlerFunc) http.HandlerFunc {
	var mu sync.Mutex
	return func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		handler(w, r)
	}
}
