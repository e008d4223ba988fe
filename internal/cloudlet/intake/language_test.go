package intake

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

func TestInABrowserADraftInAnotherLanguageOutlastsACheck(t *testing.T) {
	ctx, address := browser{true, true, true}.open(t, "en"), strings.Replace(start(t).URL, "127.0.0.1", "shelter.test", 1)
	const formIsShown = `document.documentElement.lang == 'es' && !!document.getElementById('report')?.oninput`
	act(ctx, t, chromedp.Navigate(address), click("in-es"))
	settle(ctx, t, formIsShown, true)
	act(ctx, t, enter("text", "mi borrador"), click("check"))
	settle(ctx, t, `!!document.getElementById('finish') && window.name[0] == '?'`, true)
	leave(ctx, t, `document.getElementById('finish').previousElementSibling.click()`)
	settle(ctx, t, formIsShown, true)
	if get(ctx, t, chromedp.Evaluate[string](`document.getElementById('text').value`)) == "" {
		t.Error("the form is blank")
	}
}

func TestAnUnreadTextsFirstReceiptHasItsCode(t *testing.T) {
	p := start(t).phone("192.0.2.1")
	for _, text := range []string{"Помогите, мы на крыше", "Mein Kind ist im Wasser"} {
		expectPage(t, p.send(p.open("/"), "text", text), 201, "Write this code down")
	}
}
