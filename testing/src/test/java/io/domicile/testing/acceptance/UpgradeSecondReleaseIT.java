package io.domicile.testing.acceptance;

class UpgradeSecondReleaseIT extends UpgradeIT {
    UpgradeSecondReleaseIT() {
        super(Release.SECOND);
    }
}
