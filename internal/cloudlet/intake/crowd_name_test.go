package intake

import (
	"fmt"
	"net/http"
	"testing"
)

func TestTheCrowdsNameTakesBackNoReportByItsOrigin(t *testing.T) {
	for _, reporter := range []string{"", crowd} {
		c := start(t)
		c.post(t, "", fmt.Sprintf(`{"id": "secret", "reporter": %q, "text": "My baby is not breathing"}`, reporter))
		origin := c.newest(t).Report.Origin.ID
		if got := c.post(t, "", fmt.Sprintf(`{"reporter": %q, "corrects_origin": %q, "withdraws": true}`, crowd, origin)); got.Status != http.StatusForbidden {
			t.Errorf("the withdrawal of %q's plea gets %+v", reporter, got)
		}
		c.post(t, "", fmt.Sprintf(`{"reporter": %q, "corrects_id": "guess", "corrects_origin": %q, "withdraws": true}`, crowd, origin))
		if got := c.newest(t).Report; got.CorrectsOrigin == origin || got.Corrects != 0 {
			t.Errorf("with a wrong id, it is saved as %+v", got)
		}
	}
}
