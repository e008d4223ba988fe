package feature

import "regexp"

// answeringNo is an English "no" that answers a question. Before these words it can negate nothing, as it does in "no power" and "no he salido".
var answeringNo = regexp.MustCompile(`(?i)^\s*(?:no+|nope|nah)[\s,.!]+(i['’ ]?m\b|i [a-z]|(?:we|she|they|it|everyone|everybody|my|our)\b|he(?:['’]s| is)\b)`)

// withoutAnsweringNo keeps "No, I'm safe" from being read as "I am not safe".
func withoutAnsweringNo(text string) string {
	if found := answeringNo.FindStringSubmatchIndex(text); found != nil {
		return text[found[2]:]
	}
	return text
}
