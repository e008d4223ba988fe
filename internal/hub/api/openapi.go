package api

import (
	"embed"
	"io/fs"
	"net/http"
)

// openAPIParts are the pieces of one YAML file, a feature each, in the order of their names.
// Paths come before 50-components.yaml, and schemas after it.
//
//go:embed openapi/*.yaml
var openAPIParts embed.FS

func openAPI() ([]byte, error) {
	names, err := fs.Glob(openAPIParts, "openapi/*.yaml")
	if err != nil {
		return nil, err
	}
	var whole []byte
	for _, name := range names {
		part, err := openAPIParts.ReadFile(name)
		if err != nil {
			return nil, err
		}
		whole = append(whole, part...)
	}
	return whole, nil
}

func getOpenAPI(w http.ResponseWriter, _ *http.Request) error {
	whole, err := openAPI()
	if err == nil {
		write(w, http.StatusOK, yamlType, whole)
	}
	return err
}
