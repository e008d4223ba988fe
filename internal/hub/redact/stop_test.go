package redact

import (
	"strings"
	"testing"
)

func TestAViewerReadsNoAddressInAnOddForm(t *testing.T) {
	for _, street := range []string{"Calle Esperanza", "en la avenida de los Insurgentes", "Av. Benito Juárez", "calle 5 de Mayo", "C/ Olmo", "Calle San Juan",
		"C/Esperanza", "c/esperanza", "calle o'higgins", "Calle  Esperanza", "calle\nesperanza", "blvd independencia", "Estamos en Independencia"} {
		if got := Text(street + ". 45 atrapados"); strings.Contains(got, "45") {
			t.Error(got)
		}
	}
	if got := Text("Se cayó el techo. 45 atrapados"); !strings.Contains(got, "45") {
		t.Error(got)
	}
}
