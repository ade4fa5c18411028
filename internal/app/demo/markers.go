package demo

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"umbra/internal/app/daemon"
	"umbra/internal/app/demo/clip"
	"umbra/internal/base/wait"
)

// markContacts marks the first totality of a clip that began at the given time, as an operator would, so that viewers have a moment to go back to.
func markContacts(ctx context.Context, origin daemon.Ready, began time.Time) error {
	for _, contact := range clip.Contacts {
		if !wait.For(ctx, time.Until(began.Add(contact.At))) {
			return nil
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, origin.HTTP+"/control/mark", strings.NewReader(fmt.Sprintf(`{"name":%q}`, contact.Name)))
		if err != nil {
			return err
		}
		request.Header.Set("Authorization", "Bearer "+origin.Token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return fmt.Errorf("marking %q: %w", contact.Name, err)
		}
		if response.Body.Close(); response.StatusCode != http.StatusNoContent {
			return fmt.Errorf("marking %q: the origin answered %s", contact.Name, response.Status)
		}
	}
	return nil
}
