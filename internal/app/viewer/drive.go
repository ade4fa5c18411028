package viewer

import (
	"context"
	"fmt"
	"time"

	"umbra/internal/base/disk/drive"
	"umbra/internal/base/health"
	"umbra/internal/base/wait"
)

const driveCheckEvery = 3 * time.Second

// checkPledgeFits refuses to raise the pledge above the size of the whole drive, which must be a typing mistake.
func (v *viewer) checkPledgeFits(pledge int64) error {
	size, free, err := drive.Bytes(v.Dir.Path)
	if err == nil && size > 0 && pledge > max(size, v.settings.read().Keep) {
		return fmt.Errorf("that is more than the whole drive, which holds %s and has %s free", gigabytes(size), gigabytes(free))
	}
	return nil
}

// watchDrive warns while the drive has less room than is left of the pledge.
func (v *viewer) watchDrive(ctx context.Context) error {
	for wait.For(ctx, driveCheckEvery) {
		var room int64
		tooSmall := false
		if k := v.keeper.Status().Keeper; k != nil && !k.Unmeasured && !k.Retiring && !k.DiskFull {
			size, free, err := drive.Bytes(v.Dir.Path)
			room = k.UsedBytes + free
			tooSmall = err == nil && size > 0 && k.QuotaBytes > room
		}
		v.Health.RaiseIf(tooSmall, health.Warning{
			Code: "pledge-exceeds-drive", Severity: health.Notice,
			Text:   fmt.Sprintf("The drive has room for only %s of the archive, which is less than you lent.", gigabytes(room)),
			Advice: "Lend less or free some space. Otherwise the archive may fill the drive.",
		})
	}
	return nil
}

func gigabytes(n int64) string { return fmt.Sprintf("%.1f GB", float64(n)/1e9) }
