# The form in five languages

## Problem

The form had two languages, each phrase as a pair in the template or in Go. A third meant touching all 100 phrases in code. The Gulf coast also speaks French, Haitian Creole and Vietnamese.

## Options

These were judged by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| A library with plural rules, such as go-i18n | No phrase has a plural or a variable inside it: "Photos saved: 3". |
| Files with made-up keys, such as `receipt.ask_where` | The template becomes unreadable, and a changed English sentence keeps its old translations in silence. |
| Files that go by the English sentence | Chosen. A changed sentence fails a test until each file follows, and a translator sees both side by side. |

The files are in the binary, so a further language needs a build, but no code.

## What it took

One button for the other language could be placed by its coordinates, and four cannot. They must come last in the page, since Enter presses a form's first button, so CSS `order` shows them first.
They then lay outside the part that Finish covers, from where they would have posted the last person's unsent text back. The cover now hides them too. The form stays under 29,000 bytes in each language, with 150 landmarks.

## Not checked

A model wrote all translations, and no native speaker has read them. No right-to-left language has been tried.
