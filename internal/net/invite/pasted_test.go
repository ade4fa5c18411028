package invite

import (
	"reflect"
	"strings"
	"testing"
)

func TestLinkInASentence(t *testing.T) {
	for _, want := range []Link{sample, {Key: sample.Key, Origins: sample.Origins[:1]}} {
		text := want.String()
		var variants []string
		for _, form := range []string{"L.", "<L>.", "[watch](L)", "[L](L)", "L!", "L?", "[L]", "*L*", "_L_", "L。", "请看L谢谢", "L…",
			"Watch at L tonight", "L 5 pm", "L, at 18:05", "L, 18:05", "L\nSee you", "L\n18:05 UTC", "L: the link", "L - Ann", `<a href="L">`} {
			variants = append(variants, strings.ReplaceAll(form, "L", text))
		}
		for at := range text { // mail may break the line anywhere
			variants = append(variants, text[:at]+"\r\n"+text[at:]+" tonight")
		}
		variants = append(variants, strings.ReplaceAll(text, ",", ", "))
		for _, variant := range variants {
			if got, err := Parse(variant); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("Parse(%q) = %v, %v", variant, got, err)
			}
		}
	}
}
